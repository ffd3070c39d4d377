// Runs the steering programs in the kernel, on single frames.
#include "data_plane/frontend/direct/kernel_steering.h"

#include <bpf/bpf.h>
#include <linux/pkt_cls.h>
#include <net/if.h>

#include <random>
#include <thread>

#include "data_plane/packet_io/direct/steered_header.h"
#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/udp_socket.h"
#include "data_plane/rate_control/overload_feedback.h"
#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/packet/checksum.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::size_t ethernet_header_size = 14;
constexpr std::size_t link_headers_size = ipv4_header_size + udp_header_size;
constexpr Duration fence_duration = SteeringFence::visibility_time + SteeringFence::guard_time;

enum class Action : std::uint8_t { ignored, dropped, steered };

struct ProgramResult {
  Action action = Action::ignored;
  Bytes packet;  // Without its Ethernet header.

  [[nodiscard]] std::uint16_t get_port() const {
    return read_big_endian<std::uint16_t>(&packet[ipv4_header_size + 2]);
  }
};

// A base class, because the Forwarder needs its mirror at construction.
struct SteeringMachine {
  SteeringMachine(LinkMemberId frontend, std::string_view nat_t_endpoint)
      : config{.uses_xdp_steering = true,
               .edge = {.ike_endpoint = {make_endpoint(nat_t_endpoint).address, 500},
                        .nat_t_endpoint = make_endpoint(nat_t_endpoint),
                        .vxlan_endpoint = make_endpoint("198.51.100.1:4789"),
                        .accepts_raw_esp = true,
                        .interface_names = {{{"outside0"}, {"lo"}}}}} {
    PrivateNetwork::run_commands(R"(
        ip link add internal0 up type veth peer name outside0
        ip link set outside0 up
        ethtool -K outside0 rxvlan off rx-vlan-stag-hw-parse off
        ip address add 10.9.0.1/24 dev internal0
        ip neighbor add 10.9.0.2 lladdr 02:00:00:00:00:09 dev internal0)");
    steering = KernelSteering::attach(config, frontend, make_endpoint("10.9.0.1:1"), [] {}).value();
  }

  PrivateNetwork network;
  FrontendConfig config;
  std::unique_ptr<KernelSteering> steering;
};

class KernelSteeringTest : protected SteeringMachine, public ForwarderFixture {
 protected:
  explicit KernelSteeringTest(std::string_view nat_t_endpoint = "192.0.2.1:4500")
      : SteeringMachine(make_link_member_id(frontend_id), nat_t_endpoint),
        ForwarderFixture(steering.get()) {}

  void SetUp() override {
    time_ = Clock::now() + 1h;  // So that no limit expires by the kernel's clock.
    steering->update_paths(Clock::now());
    start_forwarding();
    steering->set_lease(time_);
    for (Worker& worker : workers_) worker.probe_payload = {1};
    finish_iteration();
    const TimePoint deadline = Clock::now() + 10s;
    while (run_program(make_nat_t_packet(make_esp_packet(3))).action != Action::steered) {
      ASSERT_LT(Clock::now(), deadline) << "the next hop was not resolved";
      std::this_thread::sleep_for(1ms);
      steering->update_paths(Clock::now());
    }
    take_kernel_drop();
  }

  static Bytes make_datagram_packet(const Endpoint& source, const Endpoint& destination,
                                    ByteSpan payload, bool has_udp_checksum = true) {
    Bytes packet(get_ip_header_size(source.address.get_family()) + udp_header_size);
    packet.insert(packet.end(), payload.begin(), payload.end());
    write_udp_packet_headers(packet, source, destination, has_udp_checksum);
    return packet;
  }
  Bytes make_nat_t_packet(ByteSpan payload) const {
    const Endpoint& gateway = config.edge.nat_t_endpoint;
    return make_datagram_packet(
        gateway.address.is_ipv4() ? peer_ : make_endpoint("[2001:db8::9]:1"), gateway, payload);
  }
  Bytes make_vxlan_packet(ByteSpan payload, std::string_view vtep = "198.51.100.2") const {
    return make_datagram_packet({make_address(vtep), 50'000}, config.edge.vxlan_endpoint, payload);
  }
  static Bytes make_tenant_payload(std::string_view destination, Vni vni = 100) {
    return make_vxlan_datagram({.vni = vni}, make_udp_packet("10.2.0.2:1", destination));
  }

  ProgramResult run_program(ByteSpan packet, unsigned interface_index = 0,
                            bool uses_xdp = false) const {
    Bytes frame(ethernet_header_size);
    std::ranges::copy(destination_mac_.bytes, frame.begin());
    write_big_endian(&frame[12], static_cast<std::uint16_t>(
                                     packet[0] >> 4U == 6 ? EtherType::ipv6 : EtherType::ipv4));
    frame.insert(frame.end(), packet.begin(), packet.end());
    Bytes output(frame.size() + 256);
    __sk_buff context{};
    std::memset(&context, 0, sizeof(context));  // The kernel also checks its unnamed fields.
    context.ifindex = interface_index;
    bpf_test_run_opts options{};
    reset_bpf_options(options);
    options.data_in = frame.data();
    options.data_out = output.data();
    options.data_size_in = static_cast<std::uint32_t>(frame.size());
    options.data_size_out = static_cast<std::uint32_t>(output.size());
    options.ctx_in = uses_xdp ? nullptr : &context;
    options.ctx_size_in = uses_xdp ? 0 : std::uint32_t{sizeof(context)};
    const char* name = uses_xdp ? "ipsecgw_steer_xdp" : "ipsecgw_steer";
    EXPECT_EQ(bpf_prog_test_run_opts(steering->get_object().get_program_descriptor(name), &options),
              0);
    output.resize(options.data_size_out);
    if (options.retval == (uses_xdp ? unsigned{XDP_DROP} : TC_ACT_SHOT)) return {Action::dropped};
    if (options.retval == (uses_xdp ? unsigned{XDP_REDIRECT} : TC_ACT_REDIRECT)) {
      return {Action::steered, {output.begin() + ethernet_header_size, output.end()}};
    }
    EXPECT_EQ(output, frame);
    return {};
  }

  // Uses the loopback interface, because a test run cannot make an aggregate.
  Action send_aggregate(const std::vector<Bytes>& payloads, bool is_esp) {
    const Endpoint& gateway = is_esp ? config.edge.nat_t_endpoint : config.edge.vxlan_endpoint;
    std::vector<OutgoingDatagram> datagrams;
    datagrams.reserve(payloads.size());
    for (const Bytes& payload : payloads) datagrams.push_back({gateway, {}, payload});
    DropCounters drops;
    const auto agent = UdpSocket::open({gateway}, drops).value();
    UdpSocket::open({make_endpoint("198.51.100.2:1")}, drops).value()->send_batch(datagrams);
    for (const TimePoint deadline = Clock::now() + 10s; Clock::now() < deadline;) {
      if (!agent->receive_batch().datagrams.empty()) return Action::ignored;
      if (steering->collect_counts(counters_) == PerEdgeSide<bool>{is_esp, !is_esp}) {
        return counters_.drops.get_total_count() == 0 ? Action::steered : Action::dropped;
      }
    }
    ADD_FAILURE() << "the aggregate was lost";
    return {};
  }

  int count_unmarked_packets(ByteSpan packet, int packet_count) const {
    int unmarked_count = 0;
    while (packet_count-- > 0) {
      const auto [action, output] = run_program(packet);
      unmarked_count +=
          action == Action::steered && output[link_headers_size + 1] < steered_excess_flag;
    }
    return unmarked_count;
  }

  std::map<DropReason, std::uint64_t> read_account_drops(std::uint32_t key) const {
    SteeringAccount account{};
    bpf_map_lookup_elem(steering->get_object().get_map_descriptor("accounts"), &key, &account);
    std::map<DropReason, std::uint64_t> counts;
    for (int verdict = verdict_accepted + 1; verdict < verdict_count; ++verdict) {
      if (account.drop_counts[verdict] == 0) continue;
      counts[to_drop_reason(static_cast<SteeringVerdict>(verdict))] = account.drop_counts[verdict];
    }
    return counts;
  }

  std::optional<DropReason> take_kernel_drop() {
    PacketCounters counters;
    steering->collect_counts(counters);
    for (std::size_t index = 0; index < drop_reason_names.size(); ++index) {
      const auto reason = static_cast<DropReason>(index);
      if (counters.drops.get_count(reason) != 0) return reason;
    }
    return std::nullopt;
  }

  // The relay must have just received the payload of packet.
  Action compare_with_relay(const Bytes& packet, bool uses_xdp = false) {
    finish_iteration();
    const auto recipient = std::ranges::find_if(
        workers_, [](const Worker& worker) { return !worker.records.empty(); });
    const bool is_relayed = recipient != workers_.end();
    const ProgramResult result = run_program(packet, {}, uses_xdp);
    if (is_relayed) {
      check_steered_packet(result, packet, *recipient);
    } else if (result.action != Action::ignored) {
      // The worker finds what is malformed beyond the fixed inner header.
      const DropReason reason = take_kernel_drop().value_or(DropReason::malformed_ip_packet);
      EXPECT_EQ(counters_.drops.get_count(reason), relay_drop_counts_[reason] + 1)
          << to_string(reason);
    }
    for (std::size_t index = 0; index < drop_reason_names.size(); ++index) {
      const auto reason = static_cast<DropReason>(index);
      relay_drop_counts_[reason] = counters_.drops.get_count(reason);
    }
    if (is_relayed) recipient->records.clear();
    return result.action;
  }

  void check_steered_packet(const ProgramResult& result, const Bytes& packet,
                            const Worker& worker) {
    ASSERT_EQ(result.action, Action::steered);
    const auto& [record, payload] = worker.records[0];
    const bool is_esp = record.type == LinkRecordType::esp_packet;
    const auto counter = read_big_endian<std::uint32_t>(&result.packet[link_headers_size + 4]);
    Bytes expected(sizeof(SteeredHeader));
    write_big_endian(&expected[0], is_esp ? get_tunnel_index(read_big_endian<Spi>(payload.data()))
                                          : record.tunnel_index);
    expected[0] = is_esp ? steered_kind_esp : steered_kind_tenant;
    write_big_endian(&expected[4], counter);
    EXPECT_TRUE(used_counters_.emplace(worker.id, counter).second) << "counter=" << counter;
    write_big_endian(&expected[8], make_link_id(frontend_link_id_, make_link_member_id(worker.id)));
    write_big_endian(&expected[16], record.network_uid);
    expected.insert(expected.end(), packet.begin(), packet.end());
    EXPECT_EQ(result.packet, make_datagram_packet(make_endpoint("10.9.0.1:1"), worker.endpoint,
                                                  expected, /*has_udp_checksum=*/false));
  }

  MacAddress destination_mac_;  // Initially that of the loopback interface.
  std::map<DropReason, std::uint64_t> relay_drop_counts_;
  std::set<std::pair<WorkerId, std::uint32_t>> used_counters_;
};

// Its addresses differ in few bits, so that prefixes nest and coincide.
class RandomTraffic {
 public:
  std::uint32_t draw_below(std::size_t limit) {
    return static_cast<std::uint32_t>(random_() % limit);
  }

  IpAddress draw_address(bool is_ipv4) {
    Bytes bytes(is_ipv4 ? IpAddress::ipv4_size : IpAddress::ipv6_size, 0x20);
    for (int count = 0; count < 2; ++count) {
      bytes[draw_below(bytes.size())] ^= static_cast<std::uint8_t>(1U << draw_below(8));
    }
    return IpAddress::from_bytes(bytes).value();
  }

  IpPrefix draw_prefix() {
    const IpAddress address = draw_address(draw_below(2) == 0);
    const auto length = static_cast<std::uint8_t>(
        draw_below(2) == 0 ? draw_below(address.get_bit_count() + 1) : 8 * (1 + draw_below(2)));
    return {address.fill_host_bits(length, false), length};
  }

  Bytes draw_tenant_payload(Vni vni) {
    constexpr std::array<std::uint8_t, 8> protocols{0, 1, 6, 17, 44, 47, 58, 60};
    const bool is_ipv4 = draw_below(2) == 0;
    Bytes body = make_payload(16 + draw_below(100), random_());
    body[0] = protocols[draw_below(protocols.size())];
    body[1] = 0;
    return make_vxlan_datagram(
        {.vni = vni, .ether_type = is_ipv4 ? EtherType::ipv4 : EtherType::ipv6},
        make_ip_packet(
            {draw_address(is_ipv4), draw_address(is_ipv4), protocols[draw_below(protocols.size())]},
            body));
  }

  Bytes corrupt_randomly(Bytes payload) {
    if (draw_below(4) == 0) payload[draw_below(32)] = static_cast<std::uint8_t>(random_());
    if (draw_below(8) == 0) payload.resize(draw_below(payload.size()));
    return payload;
  }

 private:
  std::mt19937 random_{1};
};

TEST_F(KernelSteeringTest, AgreesWithTheRelayOnEveryPacketWhileTheTableChanges) {
  RandomTraffic random;
  const auto draw_vtep = [&] { return fmt::format("198.51.100.{}", 2 + random.draw_below(3)); };
  std::map<Action, int> action_counts;
  for (Epoch epoch = initial_epoch + 1; epoch < 400 && !HasFailure(); ++epoch) {
    proto::SteeringUpdate update = make_next_update();
    proto::NetworkRecord& record = *update.add_networks() =
        make_network_record(1 + random.draw_below(4), draw_vtep() + ":4789");
    record.mutable_routes()->MergeFrom(make_network_record(1, draw_vtep() + ":4789").routes());
    update.add_removed_vnis(1 + random.draw_below(30));
    update.add_removed_tunnel_indexes(1 + random.draw_below(40));
    const auto target =
        make_tunnel_target(1 + random.draw_below(24), epoch, workers_[random.draw_below(3)].id);
    add_tunnel(update, target, 1 + random.draw_below(4), random.draw_prefix().to_string())
        .set_route_priority(1);
    apply_update(update);
    run_for(fence_duration);
    for (Worker& worker : workers_) worker.records.clear();

    for (int count = 0; count < 20; ++count) {
      const bool uses_xdp = count < 10 && epoch % 200 == 199;  // Such a run takes milliseconds.
      const Bytes esp = random.corrupt_randomly(make_esp_packet(random.draw_below(26)));
      receive_nat_t(esp);
      ++action_counts[compare_with_relay(make_nat_t_packet(esp), uses_xdp)];

      const Bytes vxlan =
          random.corrupt_randomly(random.draw_tenant_payload(1 + random.draw_below(4)));
      const std::string vtep = draw_vtep();
      receive_vxlan(vtep, vxlan);
      ++action_counts[compare_with_relay(make_vxlan_packet(vxlan, vtep), uses_xdp)];
    }
  }
  for (const Action action : {Action::ignored, Action::dropped, Action::steered}) {
    EXPECT_GT(action_counts[action], 400);
  }
}

TEST_F(KernelSteeringTest, IgnoresWhatOnlyTheAgentOrTheKernelCanHandle) {
  const Bytes packet = make_nat_t_packet(make_esp_packet(1));
  // Each changes the version, a length, the fragment field, the checksum or the destination.
  for (const std::size_t offset : {0, 3, 7, 10, 19, 23, 25}) {
    Bytes changed = packet;
    changed[offset] ^= 1U;
    if (offset != ipv4_checksum_offset) {
      write_checksum(std::span(changed).first(ipv4_header_size), ipv4_checksum_offset);
    }
    EXPECT_EQ(run_program(changed).action, Action::ignored) << "offset=" << offset;
  }
  const std::size_t max_size = default_link_mtu - 2 * link_headers_size - sizeof(SteeredHeader);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1, max_size))).action, Action::steered);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1, max_size + 1))).action,
            Action::ignored);
}

TEST_F(KernelSteeringTest, AcceptsEachSideOnlyOnItsInterfaces) {
  const unsigned outside = if_nametoindex("outside0");
  PrivateNetwork::run_commands("ip link set outside0 address 02:00:00:00:00:01");
  destination_mac_ = test_gateway_mac;
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1)), outside).action, Action::steered);
  EXPECT_EQ(run_program(make_vxlan_packet(make_tenant_payload("10.1.0.1:1")), outside).action,
            Action::ignored);
}

TEST_F(KernelSteeringTest, IgnoresPacketsWithoutALeaseAndThoseForAnOldNode) {
  workers_[2].probe_payload.clear();
  run_for(failure_timeout);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(3))).action, Action::ignored);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1))).action, Action::steered);
  steering->set_lease(Clock::now() - 20ms);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1))).action, Action::ignored);
}

TEST_F(KernelSteeringTest, DivertsToTheStandbyOfARemovedWorker) {
  proto::SteeringUpdate update = make_next_update();
  *add_tunnel(update, make_tunnel_target(1, initial_epoch, workers_[0].id), 100, "10.1.0.0/16")
       .mutable_standby() = to_proto(workers_[2].id);
  apply_update(update);
  const Bytes packet = make_nat_t_packet(make_esp_packet(1));
  EXPECT_EQ(run_program(packet).get_port(), workers_[0].endpoint.port);

  proto::FailureReport report;
  *report.add_failed_owners()->mutable_owner() = to_proto(workers_[0].id.owner);
  write_failover_message(workers_[2].port, frontend_link_id_, report);
  receive_segments(workers_[2]);
  finish_iteration();

  EXPECT_EQ(run_program(packet).get_port(), workers_[2].endpoint.port);
  receive_nat_t(make_esp_packet(1));
  EXPECT_EQ(compare_with_relay(packet), Action::steered);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(2))).action, Action::dropped);
  EXPECT_THAT(read_account_drops(2), ElementsAre(Pair(DropReason::no_worker, 1)));
}

TEST_F(KernelSteeringTest, SendsTheEndMarkerAfterTheFence) {
  steer_tunnel(make_tunnel_target(1, initial_epoch + 1, workers_[2].id));
  EXPECT_LE(finish_iteration(), time_ + fence_duration);
  EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1))).get_port(),
            workers_[2].endpoint.port);
  EXPECT_THAT(workers_[0].records, IsEmpty());
  run_for(fence_duration);
  ASSERT_EQ(workers_[0].records.size(), 1U);
  EXPECT_EQ(workers_[0].records[0].first.type, LinkRecordType::end_marker);
}

TEST(SteeringFenceTest, WaitsOnlyForRunsThatPrecedeIt) {
  std::array<SteeringCpuState, 2> cpus{{{.run_sequence = 1}, {.run_sequence = 2}}};
  SteeringFence fence(cpus);
  fence.start();
  EXPECT_FALSE(fence.poll(TimePoint(1s)));
  EXPECT_FALSE(fence.poll(TimePoint(2s)));
  for (SteeringCpuState& cpu : cpus) cpu.run_sequence = 3;
  EXPECT_FALSE(fence.poll(TimePoint(3s)));
  EXPECT_TRUE(fence.poll(TimePoint(3s) + SteeringFence::guard_time));
}

TEST_F(KernelSteeringTest, SteersOnlyAggregatesOfOneTunnel) {
  PrivateNetwork::run_commands(
      "ip address add 192.0.2.1 dev lo; ip address add 198.51.100.1/24 dev lo");
  const Bytes esp = make_esp_packet(1);
  EXPECT_EQ(send_aggregate({esp, esp, make_esp_packet(1, 40)}, true), Action::steered);
  EXPECT_EQ(send_aggregate({esp, esp, make_esp_packet(2)}, true), Action::ignored);
  Bytes vxlan = make_tenant_payload("10.1.0.1:1");
  EXPECT_EQ(send_aggregate({vxlan, make_tenant_payload("10.1.0.2:1")}, false), Action::steered);
  EXPECT_EQ(send_aggregate({vxlan, make_tenant_payload("10.1.2.1:1")}, false), Action::ignored);
  EXPECT_EQ(counters_.steered_from_peers.get_value(), 3U);
  EXPECT_EQ(counters_.steered_from_tenants.get_value(), 2U);

  // The first segment claims to be a TCP aggregate that includes another tunnel's datagram.
  vxlan[vxlan_headers_size + 9] = ip_protocol_tcp;
  write_big_endian(&vxlan[vxlan_headers_size + ipv4_total_length_offset],
                   static_cast<std::uint16_t>(2 * vxlan.size() - vxlan_headers_size));
  EXPECT_EQ(send_aggregate({vxlan, make_tenant_payload("10.1.2.1:1")}, false), Action::ignored);
  // Neither datagram is valid, because this VTEP is not one of VNI 200.
  EXPECT_EQ(send_aggregate({vxlan, make_tenant_payload("10.1.0.1:1", 200)}, false),
            Action::dropped);
}

TEST_F(KernelSteeringTest, AppliesTheRateLimitOfAWorker) {
  proto::OverloadFeedback feedback;
  proto::RateLimit& limit = *feedback.add_limits();
  limit.set_tunnel_index(1);
  limit.set_peer_address(to_proto(peer_.address));
  limit.mutable_rate()->set_bits_per_second(1);
  write_feedback(workers_[0].port, frontend_link_id_, feedback);
  receive_segments(workers_[0]);

  const Bytes packet = make_vxlan_packet(make_tenant_payload("10.1.0.1:1"));
  EXPECT_EQ(count_unmarked_packets(packet, 100), 1);
  EXPECT_THAT(read_account_drops(1), ElementsAre(Pair(DropReason::worker_rate_limit, 99)));
  EXPECT_EQ(count_unmarked_packets(make_nat_t_packet(make_esp_packet(1)), 100), 100);
  steer_tunnel(make_tunnel_target(1, initial_epoch + 1, workers_[2].id));
  EXPECT_EQ(count_unmarked_packets(packet, 100), 100);
}

TEST_F(KernelSteeringTest, CountsTheDropsOfANetwork) {
  run_program(make_vxlan_packet(make_tenant_payload("10.7.0.1:1")));
  run_program(make_vxlan_packet(make_tenant_payload("10.1.0.1:1"), "198.51.100.3"));
  EXPECT_THAT(read_account_drops(network_account_offset + 100),
              ElementsAre(Pair(DropReason::unknown_vtep, 1), Pair(DropReason::no_route, 1)));
}

TEST_F(KernelSteeringTest, MarksAllButCommitmentsBeyondTheBudgetOfAWorker) {
  const MemoryMapping program_config = steering->get_object().map_array(".data.config").value();
  program_config.get_values<SteeringProgramConfig>()[0].worker_cost = make_meter_cost(1);
  proto::SteeringUpdate update = make_next_update();
  proto::SteeringTunnel& tunnel =
      add_tunnel(update, make_tunnel_target(1, initial_epoch, workers_[0].id), 100, "10.1.0.0/16");
  tunnel.set_committed_packets_per_second(400);
  tunnel.set_shared_packets_per_second(400);
  tunnel.set_peer_address(to_proto(peer_.address));
  apply_update(update);
  const TimePoint start_time = Clock::now();

  int forged_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const Endpoint source = make_endpoint(fmt::format("198.18.{}.{}:1", index / 250, index % 250));
    forged_count += count_unmarked_packets(
        make_datagram_packet(source, config.edge.nat_t_endpoint, make_esp_packet(1)), 1);
  }
  const int flood_count =
      count_unmarked_packets(make_vxlan_packet(make_tenant_payload("10.1.0.1:1")), 5000);

  const double elapsed_seconds = to_seconds(Clock::now() - start_time);
  EXPECT_LE(forged_count, 34 + elapsed_seconds);  // A CPU checks the budget every 32 packets.
  EXPECT_GE(flood_count, 250);
  EXPECT_LE(flood_count, 270 + 1000 * elapsed_seconds);
  EXPECT_EQ(count_unmarked_packets(make_nat_t_packet(make_esp_packet(1)), 250), 250);
}

// No budget refills during a test, so each verdict depends only on the packets before it.
class KernelFloodTest : public KernelSteeringTest {
 protected:
  using KernelSteeringTest::KernelSteeringTest;

  static constexpr int reserved_count = 5;
  static constexpr int source_count = 100;
  static constexpr int side_count = 300;
  static constexpr int relayed_count = 50;
  static constexpr int committed_count = 20;  // Within the burst of each tunnel of add_tunnels().

  void SetUp() override {
    KernelSteeringTest::SetUp();
    constexpr std::int64_t interval = Duration(1h).count();
    const MemoryMapping mapping = steering->get_object().map_array(".data.config").value();
    SteeringProgramConfig& program_config = mapping.get_values<SteeringProgramConfig>()[0];
    program_config.agent_budgets = {{interval, reserved_count},
                                    {interval, source_count},
                                    {interval, side_count},
                                    {interval, relayed_count}};
    program_config.worker_cost = {.nanoseconds_per_packet = interval};
  }

  // Tunnel 100 + number is in network 100, and has the address of get_host(number).
  void add_tunnels(int count) {
    proto::SteeringUpdate update = make_next_update();
    for (int number = 0; number < count; ++number) {
      proto::SteeringTunnel& tunnel =
          add_tunnel(update, make_tunnel_target(100 + number, initial_epoch, workers_[0].id), 100,
                     fmt::format("10.{}.{}.0/24", 100 + number / 250, number % 250));
      tunnel.set_committed_packets_per_second(4 * committed_count);
      tunnel.set_peer_address(to_proto(peer_.address));
    }
    apply_update(update);
  }

  static std::string get_host(int number, int host = 1) {
    return fmt::format("10.{}.{}.{}:1", 100 + number / 250, number % 250, host);
  }
  static Endpoint get_source(int number) {
    return make_endpoint(fmt::format("198.18.{}.{}:1", number / 250, number % 250));
  }
  static Bytes make_ike_packet(const Endpoint& source, const Endpoint& gateway) {
    return make_datagram_packet(source, gateway, Bytes(100));
  }

  // Returns how many of them reach the agent's sockets.
  int count_ignored_packets(ByteSpan packet, int packet_count) const {
    int ignored_count = 0;
    while (packet_count-- > 0) ignored_count += run_program(packet).action == Action::ignored;
    return ignored_count;
  }
};

TEST_F(KernelFloodTest, SpoofedSourcesTakeNothingFromALargeGroupOrFromANewPeer) {
  constexpr int tunnel_count = 1000;
  add_tunnels(tunnel_count);
  int unmarked_count = 0;
  for (int number = 0; number < 4 * tunnel_count; ++number) {
    const auto [action, output] =
        run_program(make_datagram_packet(get_source(number), config.edge.nat_t_endpoint,
                                         make_esp_packet(100 + number % tunnel_count)));
    ASSERT_EQ(action, Action::steered);
    unmarked_count += output[link_headers_size + 1] < steered_excess_flag;
  }

  // A CPU checks the budget of a worker every 32 packets.
  EXPECT_LE(unmarked_count, 34);
  for (int number = 0; number < tunnel_count; ++number) {
    const Bytes packet = make_nat_t_packet(make_esp_packet(100 + number));
    ASSERT_EQ(count_unmarked_packets(packet, committed_count), committed_count) << number;
  }
  EXPECT_EQ(count_ignored_packets(make_ike_packet(get_source(0), config.edge.nat_t_endpoint), 100),
            100);
}

TEST_F(KernelFloodTest, FloodOfANetworkToManyDestinationsSparesItsQuietTunnels) {
  add_tunnels(110);
  const TimePoint start_time = Clock::now();
  int unmarked_count = 0;
  for (int quiet_number = 100; quiet_number < 110; ++quiet_number) {
    for (int index = 0; index < 1000; ++index) {
      const std::string destination = get_host(index % 100, 1 + index / 100);
      unmarked_count +=
          count_unmarked_packets(make_vxlan_packet(make_tenant_payload(destination)), 1);
    }
    const Bytes packet = make_vxlan_packet(make_tenant_payload(get_host(quiet_number)));
    EXPECT_EQ(count_unmarked_packets(packet, committed_count), committed_count) << quiet_number;
  }
  const double seconds = to_seconds(Clock::now() - start_time + rate_burst_duration);
  EXPECT_LE(unmarked_count, 34 + 100 * (1 + committed_rate_factor * 4 * committed_count * seconds));
}

TEST_F(KernelFloodTest, EachSourceHasOneBudgetForBothIkePorts) {
  for (int number = 0; number < 2; ++number) {
    const auto count_passed = [&](const Endpoint& gateway, int count) {
      return count_ignored_packets(make_ike_packet(get_source(number), gateway), count);
    };
    EXPECT_EQ(count_passed(config.edge.ike_endpoint, 60), 60);
    EXPECT_EQ(count_passed(config.edge.nat_t_endpoint, 1000), reserved_count + source_count - 60);
    EXPECT_EQ(count_passed(config.edge.ike_endpoint, 10), 0);
    EXPECT_EQ(take_kernel_drop(), DropReason::ike_overload);
  }
}

TEST_F(KernelFloodTest, IkeFloodFromManySourcesLeavesNewPeersTheirReserve) {
  constexpr int flood_source_count = 2000;
  int flood_count = 0;
  for (int number = 0; number < flood_source_count; ++number) {
    flood_count +=
        count_ignored_packets(make_ike_packet(get_source(number), config.edge.nat_t_endpoint), 10);
  }
  int served_peer_count = 0;
  for (int number = flood_source_count; number < flood_source_count + 1000; ++number) {
    const Bytes packet = make_ike_packet(get_source(number), config.edge.ike_endpoint);
    served_peer_count += count_ignored_packets(packet, reserved_count) == reserved_count;
  }

  EXPECT_LE(flood_count, flood_source_count * reserved_count + side_count);
  EXPECT_GE(served_peer_count, 940);  // 4% of them share one of the 65,536 buckets.
}

TEST_F(KernelFloodTest, MalformedVxlanTakesNothingFromIke) {
  int flood_count = 0;
  for (int number = 0; number < 10; ++number) {
    const std::string vtep = fmt::format("198.51.100.{}", 10 + number);
    flood_count += count_ignored_packets(make_vxlan_packet(Bytes(60), vtep), 200);
  }
  EXPECT_EQ(flood_count, 10 * reserved_count + side_count);
  EXPECT_EQ(take_kernel_drop(), DropReason::malformed_vxlan);
  EXPECT_EQ(count_ignored_packets(make_ike_packet(peer_, config.edge.ike_endpoint), 100), 100);
}

TEST_F(KernelFloodTest, RelaysOnlyCommitmentsBeyondItsBudgetForLargePackets) {
  add_tunnels(2);
  const auto make_large_packet = [&](const Endpoint& source, TunnelIndex index) {
    return make_datagram_packet(source, config.edge.nat_t_endpoint,
                                make_esp_packet(index, default_link_mtu));
  };
  EXPECT_EQ(count_ignored_packets(make_large_packet(get_source(0), 100), 1000), relayed_count);
  EXPECT_THAT(read_account_drops(100),
              ElementsAre(Pair(DropReason::above_fair_share, 1000 - relayed_count)));
  for (const TunnelIndex index : {100, 101}) {
    EXPECT_EQ(count_ignored_packets(make_large_packet(peer_, index), committed_count),
              committed_count);
  }
}

class KernelIpv6FloodTest : public KernelFloodTest {
 protected:
  KernelIpv6FloodTest() : KernelFloodTest("[2001:db8::1]:4500") {}
};

TEST_F(KernelIpv6FloodTest, AddressesOfOneSiteShareTheirIkeBudget) {
  for (int site = 1; site <= 2; ++site) {
    int ignored_count = 0;
    for (int index = 0; index < 1000; ++index) {
      const Endpoint source = make_endpoint(fmt::format("[2001:db8:{0}:{1}::{1}]:1", site, index));
      ignored_count += count_ignored_packets(make_ike_packet(source, config.edge.ike_endpoint), 1);
    }
    EXPECT_EQ(ignored_count, reserved_count + source_count);
  }
}

TEST_F(KernelSteeringTest, IsIdleOnlyWhileAMapIsTooSmall) {
  const Bytes packet = make_nat_t_packet(make_esp_packet(1));
  const auto set_commitments = [&](TunnelIndex first, TunnelIndex last,
                                   const TunnelCommitment* value) {
    for (TunnelIndex index = first; index <= last; ++index) steering->set_commitment(index, value);
    steering->set_lease(time_);
    return run_program(packet).action;
  };
  const TunnelCommitment commitment;
  EXPECT_EQ(set_commitments(1, 520'000, &commitment), Action::steered);
  EXPECT_EQ(set_commitments(520'001, 525'000, &commitment), Action::ignored);
  EXPECT_EQ(set_commitments(1000, 2000, nullptr), Action::steered);
}

TEST_F(KernelSteeringTest, RelaysOnlyTheNetworksWhoseRoutesDoNotFit) {
  const auto set_routes = [&](Vni vni, std::uint32_t route_count, const NetworkValue* value) {
    for (std::uint32_t index = 0; index < route_count; ++index) {
      steering->set_network_value({.address = map_ipv4_address(index), .vni = vni}, value);
    }
    steering->set_lease(time_);
    EXPECT_EQ(run_program(make_nat_t_packet(make_esp_packet(1))).action, Action::steered);
    return run_program(make_vxlan_packet(make_tenant_payload("10.1.0.1:1", /*vni=*/100))).action;
  };
  const NetworkValue value{};
  EXPECT_EQ(set_routes(200, (1U << 21U) + 10, &value), Action::steered);
  EXPECT_EQ(set_routes(100, 1, &value), Action::ignored);
  EXPECT_EQ(set_routes(200, 100, nullptr), Action::steered);
}

struct KernelIpv6Test : KernelSteeringTest {
  KernelIpv6Test() : KernelSteeringTest("[2001:db8::1]:4500") {}
};

TEST_F(KernelIpv6Test, SteersEspWithAndWithoutUdp) {
  const Bytes esp = make_esp_packet(1);
  const IpHeader header{make_address("2001:db8::9"), make_address("2001:db8::1"), ip_protocol_esp};
  for (const Bytes& packet : {make_nat_t_packet(esp), make_ip_packet(header, esp)}) {
    receive_nat_t(esp);
    EXPECT_EQ(compare_with_relay(packet), Action::steered);
  }
}

}  // namespace
}  // namespace ipsecgw
