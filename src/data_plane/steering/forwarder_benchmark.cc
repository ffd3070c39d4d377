// The front end's cost in user space, without sockets. The argument is the number of tunnels.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>

#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/testing/steering_messages.h"
#include "shared/common/packed_prefixes.h"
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

// Both tunnels of each network learn 20 scattered prefixes. In each version, one is another.
proto::ControlMessage make_bgp_table(TunnelIndex tunnel_count, std::uint8_t version) {
  constexpr std::uint8_t prefix_count = 20;
  proto::ControlMessage table = make_table(tunnel_count);
  for (proto::SteeringTunnel& tunnel : *table.mutable_steering_update()->mutable_tunnels()) {
    tunnel.clear_remote_prefixes();
    tunnel.set_learned_routes_digest(1U + version);
    proto::BgpRouteGroup& group = *tunnel.add_learned_routes();
    group.add_as_path(65'010);
    for (std::uint8_t index = 0; index < prefix_count; ++index) {
      const std::array<std::uint8_t, 4> address{10, index, index == 0 ? version : index, 0};
      append_packed_prefix(group, {IpAddress::read_ipv4(address.data()), 24});
    }
  }
  return table;
}

enum class RouteChange : std::uint8_t { all, one, none };

// Applies an update that names each tunnel, as after a failover if no route changes.
void apply_learned_routes(benchmark::State& state, RouteChange change) {
  const auto tunnel_count = static_cast<TunnelIndex>(state.range(0));
  const proto::ControlMessage table = make_bgp_table(tunnel_count, 0);
  proto::SteeringUpdate update =
      make_bgp_table(tunnel_count, change == RouteChange::one ? 1 : 0).steering_update();
  update.set_sequence_number(2);
  struct IgnoringListener final : SteeringTable::Listener {
    void handle_node_added(const OwnerId& /*owner*/,
                           std::span<const Endpoint> /*workers*/) override {}
    void handle_node_removed(const OwnerId& /*owner*/) override {}
    void handle_tunnel_switched(TunnelIndex /*index*/, Epoch /*epoch*/,
                                LinkMemberId /*worker*/) override {}
  } listener;
  while (state.KeepRunningBatch(tunnel_count)) {
    state.PauseTiming();
    std::optional<SteeringTable> steering(std::in_place, listener, nullptr);
    const auto& first = change == RouteChange::all ? make_table(tunnel_count) : table;
    steering->apply_update(first.steering_update(), {});
    const auto byte_count = static_cast<double>(mallinfo2().uordblks);
    state.ResumeTiming();
    steering->apply_update(update, {});
    state.PauseTiming();
    state.counters["added_bytes"] = static_cast<double>(mallinfo2().uordblks) - byte_count;
    steering.reset();
    state.ResumeTiming();
  }
}
BENCHMARK_CAPTURE(apply_learned_routes, all_change, RouteChange::all)->Arg(20'000);
BENCHMARK_CAPTURE(apply_learned_routes, one_changes, RouteChange::one)->Arg(20'000);
BENCHMARK_CAPTURE(apply_learned_routes, none_changes, RouteChange::none)->Arg(20'000);

}  // namespace
}  // namespace ipsecgw
