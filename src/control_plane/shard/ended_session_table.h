#pragma once

#include <deque>
#include <map>

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Keeps the last messages of laptops' ended sessions, and sends them to the source of a request for
// their IKE SA. So a laptop that was away or has a new address still gets its DELETE.
class EndedSessionTable {
 public:
  // About 50,000 IKE SAs. The oldest are dropped first.
  static constexpr std::size_t max_byte_count = std::size_t{16} << 20U;
  // For each IKE SA. The request is not authenticated, so its source may be forged.
  static constexpr unsigned max_answer_count = 16;

  explicit EndedSessionTable(Transport& transport) : transport_(transport) {}

  // payload is a message or fragment that the gateway has sent.
  void add_message(const std::string& payload);
  // Returns whether datagram, which has header, was answered.
  [[nodiscard]] bool answer_request(const ike::Header& header, const proto::IkeDatagram& datagram);

 private:
  using SpiPair = std::pair<ike::IkeSpi, ike::IkeSpi>;
  struct Entry {
    std::vector<Bytes> payloads;
    std::size_t byte_count = 0;
    unsigned answer_count = 0;
  };

  Transport& transport_;
  std::map<SpiPair, Entry> entries_;
  std::deque<SpiPair> insertion_order_;
  std::size_t byte_count_ = 0;
};

}  // namespace ipsecgw
