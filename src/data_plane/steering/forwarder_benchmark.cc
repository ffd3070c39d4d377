// The front end's cost in user space, without sockets. The argument is the number of tunnels.
#include <benchmark/benchmark.h>

#include <random>

#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/testing/steering_messages.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

constexpr std::uint64_t node_count = 8;
constexpr std::size_t batch_size = 32;

struct DiscardingOutput final : DatagramOutput {
  void send_batch(std::span<const OutgoingDatagram> /*datagrams*/) override {}
};

// Each network has two tunnels.
proto::ControlMessage make_table(TunnelIndex tunnel_count) {
  proto::ControlMessage message;
  proto::SteeringUpdate& update = *message.mutable_steering_update();
  update.set_sequence_number(1);
  update.set_is_complete(true);
  for (std::uint64_t index = 0; index < node_count; ++index) {
    proto::SteeringNode& node = *update.add_nodes();
    *node.mutable_owner() = to_proto(OwnerId{1, index});
    node.add_link_endpoints();
  }
  for (TunnelIndex index = 0; index < tunnel_count; ++index) {
    if (index % 2 == 0)
      *update.add_networks() = make_network_record(index / 2, "198.51.100.2:4789");
    proto::SteeringTunnel& tunnel = *update.add_tunnels();
    *tunnel.mutable_target() = make_tunnel_target(index + 1, 1, {{1, index % node_count}, 0});
    tunnel.set_vni(index / 2);
    *tunnel.add_remote_prefixes() = to_proto(make_prefix(fmt::format("10.1.{}.0/24", index % 2)));
  }
  return message;
}

Bytes make_esp_datagram(TunnelIndex index) {
  Bytes datagram(96);
  write_big_endian(datagram.data(), make_inbound_spi(index + 1, 0));
  return datagram;
}

Bytes make_tenant_datagram(TunnelIndex index) {
  return make_vxlan_datagram({.vni = index / 2},
                             make_udp_packet("10.2.0.2:1", fmt::format("10.1.{}.5:2", index % 2)));
}

void steer_packets(benchmark::State& state, bool is_esp) {
  const auto tunnel_count = static_cast<TunnelIndex>(state.range(0));
  DiscardingOutput output;
  PacketCounters counters;
  Forwarder forwarder({.failure_timeout = 1s}, output, counters, {});
  forwarder.handle_message({}, make_table(tunnel_count), {});
  PacketRouter& router = forwarder.get_packet_router();
  router.open_edge({output, output, output});

  std::mt19937 random(1);
  std::vector<RecordedDatagram> storage(4096 * batch_size);
  for (RecordedDatagram& datagram : storage) {
    const auto index = static_cast<TunnelIndex>(random() % tunnel_count);
    datagram.payload = is_esp ? make_esp_datagram(index) : make_tenant_datagram(index);
  }
  const auto datagrams = to_received_datagrams(make_endpoint("198.51.100.2:1"), storage);
  for (std::size_t offset = 0; state.KeepRunningBatch(batch_size); offset += batch_size) {
    const auto batch = std::span(datagrams).subspan(offset % datagrams.size(), batch_size);
    is_esp ? router.handle_nat_t_datagrams(batch, {}) : router.handle_vxlan_datagrams(batch);
    benchmark::DoNotOptimize(forwarder.finish_iteration({}));
  }
  if (counters.drops.get_total_count() != 0) state.SkipWithError("packets were dropped");
}
BENCHMARK_CAPTURE(steer_packets, esp, true)->Arg(8000)->Arg(60'000);
BENCHMARK_CAPTURE(steer_packets, vxlan, false)->Arg(8000)->Arg(60'000);

// The argument is the number of prefixes in the network. Their lengths range from 16 to 32.
void find_tunnel_in_large_network(benchmark::State& state) {
  std::mt19937 random(1);
  proto::ControlMessage table = make_table(static_cast<TunnelIndex>(state.range(0)));
  std::vector<Bytes> payloads;
  for (proto::SteeringTunnel& tunnel : *table.mutable_steering_update()->mutable_tunnels()) {
    const IpAddress address = IpAddress::read_ipv4(make_payload(4, random()).data());
    const auto length = static_cast<std::uint8_t>(16 + random() % 17);
    tunnel.set_vni(0);
    *tunnel.mutable_remote_prefixes(0) =
        to_proto(IpPrefix{address.fill_host_bits(length, false), length});
    payloads.push_back(make_vxlan_datagram({}, make_ip_packet({.destination = address}, {})));
  }
  DiscardingOutput output;
  PacketCounters counters;
  Forwarder forwarder({.failure_timeout = 1s}, output, counters, {});
  forwarder.handle_message({}, table, {});
  const IpAddress vtep = make_address("198.51.100.2");
  while (state.KeepRunningBatch(state.range(0))) {
    for (const Bytes& payload : payloads) {
      SteeringPacket packet = make_steering_packet(vtep, payload, /*is_from_tenant=*/true);
      benchmark::DoNotOptimize(select_tunnel(forwarder.get_table(), payload, packet));
    }
  }
}
BENCHMARK(find_tunnel_in_large_network)->Arg(10'000)->Arg(100'000);

void replace_table(benchmark::State& state) {
  const proto::ControlMessage table = make_table(static_cast<TunnelIndex>(state.range(0)));
  DiscardingOutput output;
  PacketCounters counters;
  Forwarder forwarder({.failure_timeout = 1s}, output, counters, {});
  while (state.KeepRunning()) forwarder.handle_message({}, table, {});
}
BENCHMARK(replace_table)->Arg(60'000)->Arg(600'000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ipsecgw
