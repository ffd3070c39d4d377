// The input is one Ethernet frame from an AF_XDP socket.
#include "data_plane/frontend/edge_frame.h"
#include "fuzz/fuzz_target.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw::fuzz {
namespace {

constexpr std::array vxlan_endpoints{"198.51.100.1:4789", "[2001:db8::1]:4789"};

}  // namespace

std::vector<Bytes> make_seeds() {
  const Bytes payload =
      make_vxlan_datagram({.vni = 1}, make_udp_packet("10.2.0.2:1", "10.1.0.5:2"));
  std::vector<Bytes> seeds;
  for (const char* text : vxlan_endpoints) {
    const OutgoingDatagram datagram{.destination = make_endpoint(text), .payload = payload};
    for (const std::uint16_t port : {datagram.destination.port, raw_esp_port}) {
      const EdgeFrameWriter writer({}, {datagram.destination.address, port});
      writer.write_frame({}, datagram, seeds.emplace_back(writer.get_frame_size(datagram)));
    }
  }
  return seeds;
}

void run_input(ByteSpan input) {
  for (const char* text : vxlan_endpoints) {
    Bytes frame(input.begin(), input.end());
    ReceivedDatagram datagram;
    if (!parse_edge_frame(frame, make_endpoint(text), datagram)) continue;
    const std::size_t offset = datagram.payload.data() - frame.data();
    IPSECGW_CHECK(offset > ethernet_header_size && offset + datagram.payload.size() <= frame.size(),
                  "payload at offset={} with size={} is outside the frame", offset,
                  datagram.payload.size());
  }
}

}  // namespace ipsecgw::fuzz
