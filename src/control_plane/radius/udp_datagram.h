// UDP over IPv4, with fragmentation and reassembly (RFC 791), for the gateway's service_address.
#pragma once

#include <map>
#include <optional>

#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/common/time.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw::radius {

struct UdpDatagram {
  Endpoint source;
  Endpoint destination;
  Bytes payload;

  bool operator==(const UdpDatagram&) const = default;
};

// Returns IPv4 packets of at most mtu bytes, which routers may fragment further.
[[nodiscard]] std::vector<Bytes> encode_ip_packets(const UdpDatagram& datagram,
                                                   std::uint16_t fragment_id, std::size_t mtu);

// It verifies no checksum: a virtual interface may leave that incomplete, and RADIUS authenticates
// the payload.
class UdpReassembler {
 public:
  static constexpr std::size_t max_datagram_size = 4'096 + udp_header_size;
  // A further incomplete datagram of one network replaces that network's oldest.
  static constexpr std::size_t max_network_entry_count = 64;
  static constexpr Duration entry_lifetime = 5s;

  // Returns the datagram that packet is or completes. Ignores whatever is not UDP over IPv4.
  [[nodiscard]] std::optional<UdpDatagram> add_packet(Vni vni, ByteSpan packet,
                                                      TimePoint current_time);
  void remove_expired_entries(TimePoint current_time);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    // Returns false if the fragment contradicts an earlier one.
    [[nodiscard]] bool add_fragment(std::size_t offset, ByteSpan data, bool is_last);

    IpAddress source;
    std::uint32_t fragment_id = 0;
    TimePoint expiry_time;
    Bytes bytes;
    std::vector<bool> is_received;  // For each of bytes.
    std::size_t received_count = 0;
    bool has_last_fragment = false;
  };

  std::map<Vni, std::vector<Entry>> entries_;  // Oldest first.
};

}  // namespace ipsecgw::radius
