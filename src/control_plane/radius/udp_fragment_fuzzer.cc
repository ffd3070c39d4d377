// No sequence of IP packets yields a datagram above the limit, or leaves an entry for ever.
#include "control_plane/radius/udp_datagram.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {

std::vector<Bytes> make_seeds() {
  const radius::UdpDatagram datagram{Endpoint::parse("10.2.0.10:1812").value(),
                                     Endpoint::parse("10.9.0.0:40000").value(), Bytes(200, 1)};
  std::vector<Bytes> seeds;
  for (const std::size_t mtu : {100U, 1'280U}) {
    std::vector<Step> steps;
    for (const Bytes& packet : radius::encode_ip_packets(datagram, 1, mtu)) {
      steps.push_back({0, packet});
    }
    seeds.push_back(encode_steps(steps));
  }
  return seeds;
}

void run_input(ByteSpan input) {
  using radius::UdpReassembler;
  UdpReassembler reassembler;
  TimePoint time;
  for (const auto& [selector, payload] : decode_steps(input)) {
    time += selector / 2 * 100ms;
    const auto datagram = reassembler.add_packet(selector % 2U, payload, time);
    if (!datagram) continue;
    IPSECGW_CHECK(udp_header_size + datagram->payload.size() <= UdpReassembler::max_datagram_size,
                  "a datagram has {} bytes", datagram->payload.size());
  }
  reassembler.remove_expired_entries(time + UdpReassembler::entry_lifetime);
  IPSECGW_CHECK(reassembler.is_empty(), "an entry has outlived entry_lifetime");
}

}  // namespace ipsecgw::fuzz
