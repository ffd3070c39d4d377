// Workers with and without the fast path get the same seeded commands and packets, and must produce
// the same output and counts.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "data_plane/node/synthetic_frontend.h"
#include "data_plane/node/testing/memory_edge_output.h"
#include "data_plane/node/testing/test_tunnel.h"
#include "data_plane/node/worker.h"
#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/link/steered_format.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class IgnoredDatagrams final : public DatagramOutput {
 public:
  void send_batch(std::span<const OutgoingDatagram> /*datagrams*/) override {}
};

// The headers and payloads of each tunnel and direction, in order.
using OutputStreams = std::map<std::string, std::vector<std::pair<std::string, Bytes>>>;

struct ComparedWorker {
  ComparedWorker(const proto::NodeDirective& directive, bool uses_fast_path, TimePoint time)
      : worker({0, {.uses_fast_path = uses_fast_path}, ignored, ignored, random, counters, &edge},
               directive, time) {}

  void record_datagrams(const std::vector<SentEdgeDatagram>& datagrams) {
    for (const auto& [header, payload] : datagrams) {
      // Both the VNI and the third byte of the SPI are the tunnel's index.
      const bool is_vxlan = header.destination.port == 4789;
      const int index = payload.size() < 8 ? 0 : payload[is_vxlan ? 6 : 2];
      streams[fmt::format("tunnel={} is_vxlan={}", index, is_vxlan)].emplace_back(
          fmt::format("{} {} {} {}", header.source.to_string(), header.destination.to_string(),
                      header.ds_field,
                      header.allows_fragmentation && header.source.address.is_ipv4()),
          payload);
    }
  }
  [[nodiscard]] std::map<std::string, std::uint64_t> take_counts() {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& [index, uid, inbound, outbound, drops] :
         worker.take_all_traffic().increments) {
      counts[fmt::format("{} inbound packets", index)] += inbound.packets;
      counts[fmt::format("{} inbound bytes", index)] += inbound.bytes;
      counts[fmt::format("{} outbound packets", index)] += outbound.packets;
      counts[fmt::format("{} outbound bytes", index)] += outbound.bytes;
      for (const auto& [reason, count] : drops.entries) {
        counts[fmt::format("{} drop reason {}", index, static_cast<int>(reason))] += count;
      }
    }
    counts["drops"] = counters.drops.get_total_count();
    return counts;
  }

  IgnoredDatagrams ignored;
  SeededRandom random{1};
  WorkerCounters counters;
  OutputStreams streams;
  std::shared_ptr<MemoryEdgeInterface> interface = std::make_shared<MemoryEdgeInterface>(
      MemoryEdgeInterface{std::bind_front(&ComparedWorker::record_datagrams, this)});
  MemoryEdgeOutput edge{interface};
  Worker worker;
};

class FastPathTest : public testing::TestWithParam<int> {
 protected:
  static constexpr TunnelIndex tunnel_count = 8;

  struct Tunnel {
    proto::AcquireCommand command;
    Endpoint peer;
    std::map<SaId, esp::SequenceNumber> last_numbers;
  };

  FastPathTest() {
    proto::FrontendGroupRecord& group = *directive_.mutable_frontends(0)->mutable_group();
    *group.mutable_nat_t_endpoint() = to_proto(make_outer_endpoint(1, 4500));
    *group.mutable_vxlan_endpoint() = to_proto(make_outer_endpoint(2, 4789));
    group.set_accepts_raw_esp(GetParam() % 3 != 0);
    for (const bool uses_fast_path : {false, true, true}) {
      workers_.emplace_back(directive_, uses_fast_path, time_);
    }
    while (tunnels_.size() < tunnel_count) {
      Tunnel& tunnel =
          tunnels_.emplace_back(Tunnel{frontend_.add_tunnel(proto::ESP_CIPHER_AES_128_GCM)});
      tunnel.peer = make_outer_endpoint(100 + tunnels_.size(), is_drawn(5) ? raw_esp_port : 4500);
      replace_spec(tunnel);
      add_child_sa(tunnel);
      tunnel.command.mutable_sa_set()->mutable_child_sas()->DeleteSubrange(0, 1);
      send_command(tunnel);
    }
  }

  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  bool is_drawn(std::size_t inverse_probability) { return draw_index(inverse_probability) == 0; }

  static Endpoint make_outer_endpoint(std::size_t host, std::uint16_t port) {
    return {make_address(GetParam() % 4 == 3 ? fmt::format("2001:db8::{}", host)
                                             : fmt::format("192.0.2.{}", host)),
            port};
  }

  void replace_spec(Tunnel& tunnel) {
    proto::TunnelSpec& spec = *tunnel.command.mutable_spec();
    spec.set_revision(spec.revision() + 1);
    spec.set_mtu(std::array{0U, 1300U, 1400U}.at(draw_index(3)));
    spec.set_peak_bits_per_second(is_drawn(4) ? 1'000'000 : 0);
    spec.mutable_committed_rate()->set_bits_per_second(500'000);
    proto::NetworkRecord& network = *spec.mutable_network();
    network.set_vni(tunnel.command.tunnel_index());
    network.set_uid(network.vni());
    network.set_gateway_mac(
        to_proto(MacAddress{{2, 0, 0, 0, 0, is_drawn(2) ? std::uint8_t{1} : std::uint8_t{2}}}));
    network.set_allows_transit(is_drawn(6));
    network.clear_routes();
    const std::array prefixes{"10.2.0.0/25", "10.2.0.64/26", "fd02::/64"};
    for (const char* prefix : std::span(prefixes).first(is_drawn(3) ? 3 : 1)) {
      proto::VxlanRoute& route = *network.add_routes();
      *route.mutable_prefix() = to_proto(make_prefix(prefix));
      *route.mutable_vtep() = to_proto(make_outer_endpoint(9 + network.routes_size(), 4789));
      route.set_router_mac(
          to_proto(MacAddress{{2, 0, 0, 0, 1, static_cast<std::uint8_t>(engine_())}}));
    }
    network.clear_selectors();
    if (is_drawn(6)) *network.add_selectors() = to_proto(make_prefix("10.2.0.0/26"));
  }

  void add_child_sa(Tunnel& tunnel) {
    auto& children = *tunnel.command.mutable_sa_set()->mutable_child_sas();
    const proto::SaOrigin previous = children.rbegin()->parameters().origin();
    const TunnelIndex index = tunnel.command.tunnel_index();
    proto::ChildSa& sa = *children.Add();
    sa = make_test_sa(index << 8U | (previous.serial_number() + 1), tunnel.command.epoch(), index);
    *sa.mutable_peer() = to_proto(tunnel.peer);
    proto::ChildSaParameters& parameters = *sa.mutable_parameters();
    *parameters.mutable_origin() = previous;
    parameters.mutable_origin()->set_serial_number(previous.serial_number() + 1);
    parameters.set_uses_esn(is_drawn(3));
    parameters.set_is_outbound_enabled(!is_drawn(10));
    parameters.set_cipher(std::array{proto::ESP_CIPHER_AES_128_GCM, proto::ESP_CIPHER_AES_256_GCM,
                                     proto::ESP_CIPHER_CHACHA20_POLY1305}
                              .at(draw_index(3)));
    const std::size_t key_size = esp::get_keying_material_size(parameters.cipher());
    parameters.set_inbound_key(copy_to_string(make_payload(key_size, engine_())));
    parameters.set_outbound_key(copy_to_string(make_payload(key_size, engine_())));
    if (is_drawn(8)) parameters.mutable_local_selectors(0)->set_ip_protocol(ip_protocol_udp);
    if (is_drawn(8)) parameters.mutable_remote_selectors(0)->set_last_port(30'000);
    const auto add_ipv6_selector = [](proto::TrafficSelector& selector, std::string_view prefix) {
      selector.set_first_address(to_proto(make_prefix(prefix).address));
      selector.set_last_address(to_proto(make_prefix(prefix).get_last_address()));
      selector.set_last_port(65'535);
    };
    add_ipv6_selector(*parameters.add_remote_selectors(), "fd01::/64");
    add_ipv6_selector(*parameters.add_local_selectors(), "fd02::/64");
  }

  void send_command(const Tunnel& tunnel) {
    for (ComparedWorker& compared : workers_) compared.worker.handle_acquire(tunnel.command, time_);
    run_iterations();
  }

  void run_iterations() {
    for (int count = 0; count < 3; ++count) {
      time_ += 1ms;
      for (ComparedWorker& compared : workers_) std::ignore = compared.worker.run_iteration(time_);
    }
  }

  void change_state() {
    Tunnel& tunnel = tunnels_[draw_index(tunnel_count)];
    proto::SaSet& sa_set = *tunnel.command.mutable_sa_set();
    if (is_drawn(2)) {
      replace_spec(tunnel);
    } else if (sa_set.set_version(sa_set.version() + 1); sa_set.child_sas_size() == 1) {
      add_child_sa(tunnel);
    } else {
      sa_set.mutable_child_sas()->DeleteSubrange(0, 1);
    }
    send_command(tunnel);
    const bool has_routes = !is_drawn(5);
    if (is_drawn(3)) {
      for (ComparedWorker& compared : workers_) {
        compared.interface->has_routes = has_routes;
        ++compared.interface->route_version;
      }
    }
    if (is_drawn(10)) time_ += 1s;
  }

  Bytes make_inner_packet(bool is_inbound, std::size_t size) {
    const bool is_ipv6 = is_drawn(6);
    const auto draw_address = [&](int network) {
      const std::size_t host = draw_index(is_drawn(10) ? 256 : 64);
      if (is_drawn(40)) network = 3;
      return make_address(is_ipv6 ? fmt::format("fd0{}::{}", network, host)
                                  : fmt::format("10.{}.0.{}", network, host));
    };
    IpHeader header{draw_address(is_inbound ? 1 : 2), draw_address(is_inbound ? 2 : 1),
                    is_drawn(2) ? ip_protocol_tcp : ip_protocol_udp};
    if (is_drawn(20)) header.protocol = is_drawn(2) ? ip_protocol_icmp : ip_protocol_esp;
    if (is_drawn(40)) header.hop_limit = static_cast<std::uint8_t>(draw_index(3));
    if (is_drawn(4)) header.ds_field = static_cast<std::uint8_t>(draw_index(64));
    Bytes message = make_payload(size, engine_());
    if (header.protocol == ip_protocol_tcp && size >= 24) {
      const Bytes fields = decode_hex(is_drawn(8) ? "6002 ffff 1234 0000 020405b4" : "5010");
      std::ranges::copy(fields, &message[12]);
    }
    Bytes packet = make_ip_packet(header, message);
    // Without DF, or a first fragment.
    if (!is_ipv6 && is_drawn(5)) packet[ipv4_fragment_field_offset] = is_drawn(6) ? 0x20 : 0;
    if (is_drawn(60)) packet[draw_index(4)] ^= 1U;
    if (is_drawn(30)) packet.resize(packet.size() + 6);
    return packet;
  }

  Bytes make_inbound_payload(Tunnel& tunnel, std::size_t size) {
    const auto& children = tunnel.command.sa_set().child_sas();
    const proto::ChildSa& sa = children[static_cast<int>(draw_index(children.size()))];
    esp::SequenceNumber& last_number = tunnel.last_numbers[sa.parameters().sa_id()];
    last_number += is_drawn(20) ? 5 : 1;
    const esp::SequenceNumber number =
        last_number - (is_drawn(15) ? draw_index(std::min<std::size_t>(last_number, 8)) : 0);
    Bytes payload =
        make_esp_packet(sa, number, is_drawn(80) ? Bytes() : make_inner_packet(true, size));
    if (is_drawn(60)) payload[3] ^= 0x40U;
    if (is_drawn(40)) payload[esp::Header::size + draw_index(payload.size() - 8)] ^= 1U;
    if (is_drawn(100)) payload.resize(1 + draw_index(payload.size()));
    return payload;
  }

  Bytes make_datagram(TunnelIndex index, bool is_inbound, std::size_t size) {
    Tunnel& tunnel = tunnels_[index - 1];
    const SteeredFields fields{
        .kind = is_inbound ? steered_kind_esp : steered_kind_tenant,
        .tunnel_index = is_drawn(200) ? 1000 : index,
        .counter = ++steered_count_,
        .link_id = make_link_id(
            make_link_member_id(to_incarnation_id(directive_.frontends(0).incarnation())),
            make_link_member_id(workers_[0].worker.get_id())),
        .source = is_inbound ? tunnel.peer : make_outer_endpoint(is_drawn(40) ? 11 : 10, 50'000),
        .destination = make_outer_endpoint(1, 4500),
        .ds_field = static_cast<std::uint8_t>(is_drawn(8) ? draw_index(4) : 0),
        .network_uid = is_drawn(100) ? 0 : index};
    return make_steered_datagram(
        fields, is_inbound ? make_inbound_payload(tunnel, size)
                           : make_vxlan_datagram(
                                 {.vni = is_drawn(100) ? 0 : index,
                                  .ether_type = is_drawn(6) ? EtherType::ipv6 : EtherType::ipv4},
                                 make_inner_packet(false, size)));
  }

  void send_batch(std::vector<Bytes> payloads) {
    const auto list_datagrams = [&] {
      std::vector<ReceivedDatagram> datagrams;
      datagrams.reserve(payloads.size());
      for (Bytes& payload : payloads) datagrams.push_back({.payload = payload});
      return datagrams;
    };
    workers_[1].worker.handle_link_datagrams(list_datagrams(), time_);
    workers_[2].edge.lend_buffers(list_datagrams(), [&](auto datagrams) {
      workers_[2].worker.handle_link_datagrams(datagrams, time_);
    });
    // The fast path keeps the order only within each direction.
    std::ranges::stable_sort(payloads, {}, [](const Bytes& payload) { return payload[0]; });
    workers_[0].worker.handle_link_datagrams(list_datagrams(), time_);
    run_iterations();
  }

  void send_mixed_batch() {
    std::vector<Bytes> payloads;
    for (const std::size_t count = 1 + draw_index(100); payloads.size() < count;) {
      const auto index = static_cast<TunnelIndex>(1 + draw_index(1 + draw_index(tunnel_count)));
      const bool is_inbound = is_drawn(2);
      const std::size_t size = draw_index(is_drawn(3) ? 1480 : 80);
      for (int run_length = is_drawn(10) ? 4 : 1; run_length > 0; --run_length) {
        payloads.push_back(make_datagram(index, is_inbound, size));
      }
    }
    send_batch(std::move(payloads));
  }

  void move_peer() {
    const auto index = static_cast<TunnelIndex>(1 + draw_index(tunnel_count));
    Endpoint& peer = tunnels_[index - 1].peer;
    if (peer.port == raw_esp_port) return;
    peer = make_outer_endpoint(100 + index + (is_drawn(2) ? 50 : 0), is_drawn(2) ? 4500 : 4501);
    send_batch({make_datagram(index, /*is_inbound=*/true, 40)});
  }

  std::mt19937_64 engine_{static_cast<std::uint64_t>(GetParam())};
  TimePoint time_{1h};
  IgnoredDatagrams ignored_;
  SeededRandom random_{2};
  SyntheticFrontend frontend_{{.data_path = DataPath::direct}, ignored_, random_};
  proto::NodeDirective directive_ = frontend_.get_directive();
  // The stages alone, the fast path on a read-only ring, and the fast path on its own buffers.
  std::deque<ComparedWorker> workers_;
  std::vector<Tunnel> tunnels_;
  std::uint32_t steered_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FastPathTest, testing::Range(0, 12));

TEST_P(FastPathTest, MatchesTheStages) {
  for (int step = 0; step < 120; ++step) {
    SCOPED_TRACE(step);
    if (is_drawn(3)) change_state();
    if (is_drawn(10)) move_peer();
    send_mixed_batch();
    const OutputStreams expected_streams = std::exchange(workers_[0].streams, {});
    const auto expected_counts = workers_[0].take_counts();
    for (ComparedWorker* compared : {&workers_[1], &workers_[2]}) {
      ASSERT_EQ(compared->take_counts(), expected_counts);
      ASSERT_EQ(std::exchange(compared->streams, {}), expected_streams);
    }
  }
  const WorkerCounters& counters = workers_[0].counters;
  EXPECT_GT(counters.inbound.packets.get_value(), 500);
  EXPECT_GT(counters.outbound.packets.get_value(), 500);
  EXPECT_EQ(workers_[0].edge.get_frame_count(), 0);
  EXPECT_GT(workers_[1].edge.get_frame_count(), 500);
  EXPECT_GT(workers_[2].edge.get_frame_count(), 500);
}

}  // namespace
}  // namespace ipsecgw
