// CPU time per packet of a link over loopback, for both ends together.
#include <benchmark/benchmark.h>

#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr std::array<std::size_t, 12> imix_sizes = {64,   576, 64,  64, 576, 64,
                                                    1400, 64,  576, 64, 576, 64};

void carry_imix_packets(benchmark::State& state) {
  const std::int64_t batch_size = state.range(1);
  DropCounters drops;
  const auto socket = UdpSocket::open({make_endpoint("127.0.0.1:0")}, drops).value();
  const LinkMemberId member{1};
  LinkPort port(member, state.range(0), *socket, drops);
  port.add_member(member, socket->get_local_endpoint());

  const Bytes payload = make_payload(1400);
  std::int64_t sent_count = 0;
  std::int64_t received_count = 0;
  while (state.KeepRunningBatch(batch_size)) {
    for (std::int64_t index = 0; index < batch_size; ++index) {
      port.write_record(member, {.type = LinkRecordType::esp_packet},
                        ByteSpan(payload).first(imix_sizes[sent_count++ % imix_sizes.size()]));
    }
    port.flush_segments();
    received_count += std::ssize(port.read_segments(socket->receive_batch().datagrams));
  }
  if (received_count != sent_count) state.SkipWithError("packets were lost");
}
BENCHMARK(carry_imix_packets)
    ->ArgNames({"mtu", "batch"})
    ->ArgsProduct({{1500, 9000}, {1, 12, 60, 480}});

}  // namespace
}  // namespace ipsecgw
