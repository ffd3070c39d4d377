#pragma once

#include <memory>

#include "shared/packet/ip_packet.h"

namespace ipsecgw::esp {

// Stateful fragment checking (RFC 4301, section 7.3) for one direction of an SA whose selectors
// name ports. Only a datagram's first fragment has ports, and the others pass if they follow it.
class FragmentTracker {
 public:
  // The number of datagrams whose fragments may be interleaved.
  static constexpr std::size_t max_datagram_count = 32;

  // Call it for a first fragment that matches the selectors. Only the first call allocates.
  void add_first_fragment(const IpPacketInfo& fragment);
  // Whether fragment is a later fragment of a recently added datagram.
  [[nodiscard]] bool continues_datagram(const IpPacketInfo& fragment) const;

 private:
  struct DatagramId {
    IpAddress source;
    IpAddress destination;
    std::uint8_t protocol = 0;
    std::uint32_t fragment_id = 0;

    bool operator==(const DatagramId&) const = default;
  };

  struct History {
    std::array<DatagramId, max_datagram_count> datagrams;
    std::size_t added_count = 0;
  };

  [[nodiscard]] static DatagramId get_datagram_id(const IpPacketInfo& fragment);

  std::unique_ptr<History> history_;
};

}  // namespace ipsecgw::esp
