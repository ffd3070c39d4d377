// The field cases of docs/compatibility.md that need an exact order of messages or high counters.
// Each runs on the whole cluster, with a move or a node's death at its critical point.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "simulator/faults.h"
#include "simulator/scripted_site.h"
#include "simulator/simulation.h"
#include "simulator/testing/ledger_injection.h"

namespace ipsecgw::simulator {
namespace {

using ike::EventKind;
using ike::ExchangeType;
using ::testing::HasSubstr;
using Delay = std::optional<Duration>;

enum class TransferCause { none, move, node_kill };

constexpr std::uint64_t sequence_space_size = std::uint64_t{1} << 32U;

class FieldCases : public ::testing::TestWithParam<TransferCause> {
 protected:
  static constexpr TunnelIndex tunnel_index = 1;

  // Requires that every packet has arrived, except those that were sent in an expected outage.
  void TearDown() override {
    run_for(4s);
    site_.stop_traffic();
    run_for(1s);
    EXPECT_EQ(cluster_.trace.get_result().violation, "");
    EXPECT_GT(site_.delivered_packet_count, 100U);
    std::vector<TimePoint> send_times = site_.list_missing_packets();
    std::erase_if(send_times, [&](TimePoint time) {
      return std::ranges::any_of(outages_, [&](const auto& outage) {
        return outage.first <= time && time <= outage.second;
      });
    });
    ASSERT_EQ(send_times.size(), 0U) << fmt::format("lost from {} s to {} s after connecting",
                                                    to_seconds(send_times.front() - connect_time_),
                                                    to_seconds(send_times.back() - connect_time_));
  }

  // Returns a tunnel that its first peer has left.
  const proto::TunnelRecord& create_tunnel() {
    const TunnelId id = simulation_.fleet.create_tunnel(
        {.commitment = {.bits_per_second = 200'000'000, .packets_per_second = 20'000}});
    simulation_.wait_for_convergence();
    simulation_.fleet.apply_command(id, &peer::SimulatedTunnel::close_tunnel);
    run_for(1s);
    return *state_.tunnels.find_record(tunnel_index);
  }

  void run_for(Duration duration) { simulation_.run_for(duration); }

  void apply_change(const proto::AdminRequest& request) {
    simulation_.fleet.apply_change(request, [] {});
    run_for(20ms);
  }

  void update_tunnel(const std::string& path, const auto& set_field) {
    proto::AdminRequest request;
    proto::UpdateTunnelRequest& update = *request.mutable_update_tunnel();
    *update.mutable_tunnel() = *state_.tunnels.find_record(tunnel_index);
    set_field(*update.mutable_tunnel());
    update.add_paths(path);
    apply_change(request);
  }

  void set_child_lifetime(std::uint32_t seconds) {
    update_tunnel("child_lifetime_seconds",
                  [=](auto& tunnel) { tunnel.set_child_lifetime_seconds(seconds); });
  }

  // Gives the office count prefixes, each with a flow and a child of its own.
  void set_office_prefix_count(int count) {
    device_.policy.creates_child_per_prefix_pair = true;
    update_tunnel("remote_prefixes", [&](proto::TunnelRecord& tunnel) {
      for (int index = 1; index < count; ++index) {
        const IpPrefix prefix = IpPrefix::parse(fmt::format("10.1.{}.0/24", index)).value();
        *tunnel.add_remote_prefixes() = to_proto(prefix);
        device_.policy.local_prefixes.push_back(prefix);
        site_.flows.push_back({prefix.address, site_.flows[0].cloud_host});
      }
    });
  }

  void connect_device() {
    site_.start_handshake();
    run_for(1s);
    start_traffic();
  }

  void start_traffic() {
    connect_time_ = cluster_.loop.get_time();
    site_.start_traffic(10ms);
    run_for(100ms);
  }

  // Packets may be lost that are sent from age ago until duration from now.
  void expect_outage(Duration duration, Duration age = 10ms) {
    outages_.emplace_back(cluster_.loop.get_time() - age, cluster_.loop.get_time() + duration);
  }

  void kill_process(Process& process) {
    cluster_.loop.post_delayed_task(3s, crash_processes(cluster_, {&process}));
  }

  // The node takes with it the packets that it has buffered for up to buffer_age.
  void kill_node(Duration buffer_age = 10ms) {
    expect_outage(3s, buffer_age);
    kill_process(*cluster_.find_node(state_.placements.find_record(tunnel_index)->worker()));
  }

  void transfer_tunnel(Duration buffer_age = 10ms) {
    if (GetParam() == TransferCause::node_kill) kill_node(buffer_age);
    if (GetParam() == TransferCause::move) move_tunnel();
  }

  void move_tunnel() {
    const Epoch epoch = state_.placements.find_record(tunnel_index)->epoch();
    apply_change(make_move_tunnel(TunnelFleet::get_tunnel_name(0), ""));
    EXPECT_GT(state_.placements.find_record(tunnel_index)->epoch(), epoch);
  }

  // Kills the node as if it had reserved every outbound number below limit.
  void fail_over_with_outbound_limit(std::uint64_t limit) {
    raise_outbound_limits(cluster_, tunnel_index, limit);
    kill_node();
    run_for(5s);
  }

  // Runs until the gateway sends a CREATE_CHILD_SA request, and applies delay to that message.
  void wait_for_gateway_rekey(Delay delay) {
    bool is_sent = false;
    site_.ike_rule = [&](const ike::Header& header, bool is_from_gateway) {
      const bool is_rekey = is_from_gateway && !header.is_response &&
                            header.exchange_type == ExchangeType::create_child_sa;
      return is_rekey && !std::exchange(is_sent, true) ? delay : 0s;
    };
    for (int count = 0; count < 20'000 && !is_sent; ++count) run_for(1ms);
    EXPECT_TRUE(is_sent);
    site_.ike_rule = {};
  }

  [[nodiscard]] const proto::SessionRecord& get_session() const {
    return *state_.sessions.find_record(tunnel_index);
  }
  [[nodiscard]] std::string get_events() const {
    return state_.tunnel_events.find_record(tunnel_index)->DebugString();
  }

  Simulation simulation_{{.node_count = 5, .domain_count = 5}};
  Cluster& cluster_ = simulation_.cluster;
  const ClusterState& state_ = cluster_.store.get_state();
  ScriptedSite site_{cluster_, create_tunnel()};
  ike::SessionHost& device_ = site_.device;
  TimePoint connect_time_;
  std::vector<std::pair<TimePoint, TimePoint>> outages_;
};

TEST_P(FieldCases, FieldCase01RekeyCollisionWithALostRequestContinuesOnThePeersSa) {
  set_child_lifetime(15);
  connect_device();
  wait_for_gateway_rekey(std::nullopt);
  // The device's DELETE is late, so the retransmission names a child that it is deleting.
  site_.ike_rule = [](const ike::Header& header, bool is_from_gateway) {
    return !is_from_gateway && header.exchange_type == ExchangeType::informational ? 2s : 0s;
  };
  site_.rekey_child();
  transfer_tunnel();
  run_for(5s);

  EXPECT_THAT(device_.get_event_reason(EventKind::rekey_postponed), HasSubstr("TEMPORARY_FAILURE"));
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 1U);
  EXPECT_EQ(get_session().child_sa_count(), 1U);
}

// One run has both moves and deaths.
class LongFieldCases : public FieldCases {};

TEST_F(LongFieldCases, FieldCase02TwentyChildrenWithEqualLifetimesSurviveOneHundredRounds) {
  // 50 ms each way makes 20 rekeys and their DELETEs take the whole lifetime.
  set_child_lifetime(2);
  device_.policy.child_lifetime = 2s;
  device_.policy.rekey_jitter = 0;
  device_.policy.esp.groups = {ike::DhGroup::none};
  set_office_prefix_count(20);
  connect_device();
  site_.start_traffic(200ms);
  site_.ike_rule = [](const auto&...) { return 50ms; };

  for (std::size_t round = 10; round <= 100; round += 10) {
    if (round % 20 == 0) {
      kill_node(/*buffer_age=*/110ms);
    } else {
      move_tunnel();
    }
    simulation_.wait_until([&]() -> Expected<void> {
      if (device_.count_events(EventKind::child_rekeyed) >= 20 * round) return {};
      return make_error(ErrorCode::unavailable, "round {} is not complete", round);
    });
  }

  EXPECT_EQ(get_session().child_sa_count(), 20U);
  EXPECT_EQ(device_.get_outbound_children().size(), 20U);
  EXPECT_EQ(device_.count_events(EventKind::ike_sa_established), 1U);
  EXPECT_EQ(device_.count_events(EventKind::child_created), 20U);
}

TEST_P(FieldCases, FieldCase04PfsMismatchLeavesTheOldSaAndNamesBothProposals) {
  update_tunnel("esp_algorithms", [](proto::TunnelRecord& tunnel) {
    tunnel.mutable_esp_algorithms()->add_groups(static_cast<std::uint32_t>(ike::DhGroup::p_256));
  });
  set_child_lifetime(60);
  device_.policy.esp.groups = {ike::DhGroup::modp_2048};
  connect_device();

  site_.rekey_child();
  transfer_tunnel();
  run_for(60s);

  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 0U);
  EXPECT_THAT(get_events(), ::testing::ContainsRegex("offered [^;]*modp2048.*; allowed .*ecp256"));
  EXPECT_THAT(get_events(), ::testing::ContainsRegex("the peer refused a child with .*ecp256"));
}

TEST_P(FieldCases, FieldCase06DelayedRekeyResponseLosesNothingAtTheCommittedRate) {
  set_child_lifetime(15);
  connect_device();
  wait_for_gateway_rekey(2ms);
  site_.ike_rule = [](const auto&...) { return 500ms; };
  site_.start_traffic(56us, 1400);
  run_for(250ms);
  transfer_tunnel(/*buffer_age=*/250ms);
  run_for(400ms);
  site_.start_traffic(10ms);
  run_for(2s);

  site_.rekey_child();
  run_for(3s);

  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 2U);
}

TEST_P(FieldCases, FieldCase06DelayedKeyInstallationLosesNothingAtTheCommittedRate) {
  set_child_lifetime(15);
  connect_device();
  wait_for_gateway_rekey(2ms);
  MemoryNetwork& network = cluster_.network.get_control_network();
  network.set_message_rewriter([](proto::ControlMessage& message) {
    if (message.has_tunnel_commands()) message.mutable_tunnel_commands()->Clear();
  });
  site_.start_traffic(56us, 1400);
  run_for(250ms);
  transfer_tunnel(/*buffer_age=*/250ms);
  run_for(250ms);
  // The shard repeats its command within 400 ms, which lengthens the delay but not the backlog.
  site_.start_traffic(10ms);
  network.set_message_rewriter({});
  run_for(2s);

  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 1U);
}

TEST_P(FieldCases, FieldCase07SimultaneousInitiationInEveryOrder) {
  update_tunnel("peer_address",
                [&](auto& tunnel) { tunnel.set_peer_address(to_proto(device_.address)); });
  // Each bit delays one of the four IKE_AUTH messages. Both requests have INITIAL_CONTACT.
  for (unsigned order = 0; order < 16; ++order) {
    bool has_started = false;
    site_.ike_rule = [&](const ike::Header& header, bool is_from_gateway) {
      if (header.is_sa_init_request() && !std::exchange(has_started, true)) site_.start_handshake();
      const unsigned bit = 1U << ((is_from_gateway ? 2U : 0U) + (header.is_response ? 1U : 0U));
      return header.exchange_type == ExchangeType::ike_auth && (order & bit) != 0 ? 200ms : 20ms;
    };
    for (int count = 0; count < 1000 && !has_started; ++count) run_for(10ms);
    run_for(60ms);
    transfer_tunnel();
    run_for(3s);
    start_traffic();
    run_for(3s);
    EXPECT_LE(device_.session.get_children().size(), 2U) << "order=" << order;
    EXPECT_LE(get_session().child_sas_size(), 2) << "order=" << order;

    site_.stop_traffic();
    site_.ike_rule = {};
    run_for(100ms);
    site_.run_step(&ike::Session::delete_all_sas);
    simulation_.wait_until([&]() -> Expected<void> {
      if (!get_session().has_peer()) return {};
      return make_error(ErrorCode::unavailable, "the gateway still has an IKE SA");
    });
  }
}

TEST_P(FieldCases, FieldCase10FollowsANatsPortAndAddressButNotAReplay) {
  set_office_prefix_count(2);
  connect_device();

  for (const char* mapping : {"203.0.113.7:61000", "203.0.113.8:62000"}) {
    expect_outage(20ms);
    site_.nat_t_mapping = Endpoint::parse(mapping).value();
    run_for(50ms);
    transfer_tunnel();
    for (int count = 0; count < 50; ++count) {
      run_for(103ms);
      if (site_.list_missing_packets().empty() || count > 30) {
        site_.replay_last_packets(Endpoint::parse("203.0.113.66:4500").value());
      }
    }
    EXPECT_EQ(to_endpoint(get_session().peer()), site_.nat_t_mapping);
  }
}

TEST_P(FieldCases, FieldCase10KeepsAnAddressThatIkeLearnedAfterTheLastEspPacket) {
  connect_device();
  expect_outage(20ms);
  site_.nat_t_mapping.port = 61'000;
  run_for(15ms);
  site_.is_office_sending = false;
  run_for(2s);
  expect_outage(50ms);
  site_.nat_t_mapping.port = 62'000;
  site_.run_step(&ike::Session::check_liveness);
  run_for(1s);

  transfer_tunnel();
  run_for(3s);

  EXPECT_EQ(to_endpoint(get_session().peer()).port, 62'000);
}

TEST_P(FieldCases, FieldCase13CountersNearTheirEndCauseAnEarlyRekey) {
  connect_device();
  site_.set_next_sequence_number(sequence_space_size - 1000);
  run_for(50ms);
  transfer_tunnel();
  run_for(6s);
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 1U);

  fail_over_with_outbound_limit(sequence_space_size - 2);
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 2U);
  fail_over_with_outbound_limit(sequence_space_size + 1);
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 3U);
}

TEST_P(FieldCases, FieldCase13ExtendedCountersCrossTwoToThe32) {
  device_.policy.esp.esn_modes = {ike::Esn::enabled};
  connect_device();
  site_.set_next_sequence_number(sequence_space_size / 2);
  run_for(50ms);
  fail_over_with_outbound_limit(sequence_space_size - 1000);
  while (site_.highest_gateway_sequence_number < sequence_space_size - 30) {
    const std::uint64_t number = site_.highest_gateway_sequence_number;
    run_for(20ms);
    ASSERT_GT(site_.highest_gateway_sequence_number, number);
  }

  site_.set_next_sequence_number(site_.highest_gateway_sequence_number);
  site_.start_traffic(120us);
  transfer_tunnel();
  run_for(20ms);
  site_.start_traffic(10ms);
  run_for(3s);

  EXPECT_GT(site_.highest_gateway_sequence_number, sequence_space_size);
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 0U);
}

TEST_P(FieldCases, FieldCase15ThreeIkeRekeysAndThenAControllerFailover) {
  connect_device();
  for (int count = 0; count < 3; ++count) {
    site_.run_step(&ike::Session::rekey_ike_sa);
    run_for(100ms);
  }

  transfer_tunnel();
  kill_process(*cluster_.find_shard_holder(get_shard_index(tunnel_index)));
  site_.rekey_child();
  run_for(8s);

  EXPECT_EQ(device_.count_events(EventKind::ike_sa_rekeyed), 3U);
  EXPECT_EQ(device_.count_events(EventKind::child_rekeyed), 1U);
}

TEST_P(FieldCases, FieldCase15EachControllerDiesAfterEachHandshakeMessage) {
  for (const std::size_t message_count : {1, 2, 3, 4}) {
    for (Process& controller : cluster_.controllers) {
      device_.session = {};
      site_.ike_message_count = 0;
      site_.ike_rule = [&](const auto&...) {
        if (site_.ike_message_count == message_count) {
          cluster_.loop.post_delayed_task(700us, [&] { kill_process(controller); });
        }
        return 0s;
      };
      site_.start_handshake();
      run_for(5s);
      site_.ike_rule = {};
      ASSERT_TRUE(device_.session.is_established()) << "after message " << message_count;
      start_traffic();
      transfer_tunnel();
      run_for(5s);
      site_.stop_traffic();
      run_for(100ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, FieldCases,
                         ::testing::Values(TransferCause::none, TransferCause::move,
                                           TransferCause::node_kill),
                         [](const auto& info) {
                           return std::to_array({"Undisturbed", "Move", "NodeKill"}).at(info.index);
                         });

}  // namespace
}  // namespace ipsecgw::simulator
