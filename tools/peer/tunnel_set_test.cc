// Runs a simulated tunnel in virtual time against a correct and a defective gateway.
#include "peer/tunnel_set.h"

#include <gtest/gtest.h>

#include "checker/testing/violations.h"
#include "peer/testing/reference_gateway.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::peer {
namespace {

struct SentDatagram {
  Endpoint source;
  Endpoint destination;
  Bytes payload;
};

class RecordingPort final : public DatagramOutput {
 public:
  RecordingPort(std::uint16_t number, std::vector<SentDatagram>& sent)
      : number_(number), sent_(sent) {}

  void send_batch(std::span<const OutgoingDatagram> datagrams) override {
    for (const OutgoingDatagram& datagram : datagrams) {
      sent_.push_back({{datagram.source_address.value(), number_},
                       datagram.destination,
                       Bytes(datagram.payload.begin(), datagram.payload.end())});
    }
  }
  SharedPort get_shared_port() { return {number_, &queue_}; }

 private:
  std::uint16_t number_;
  std::vector<SentDatagram>& sent_;
  DatagramQueue queue_{*this};
};

class TunnelSetTest : public testing::Test {
 protected:
  void start_traffic() {
    gateway_.emplace(config_, environment_, tunnels_);
    tunnels_.add_tunnel(config_, {{ports_[0].get_shared_port(), ports_[1].get_shared_port()},
                                  ports_[2].get_shared_port()});
    apply_command([](SimulatedTunnel& tunnel, TimePoint time) { tunnel.set_load_factor(time, 1); });
    open_tunnel();
  }

  void open_tunnel() {
    apply_command([](SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.open_tunnel(time, ReferenceGateway::credentials);
    });
    run_for(1s);
  }

  void apply_command(const TunnelCommand& command) {
    tunnels_.apply_command(time_, config_.id, command);
  }

  void replay_packets() {
    apply_command([](SimulatedTunnel& tunnel, TimePoint /*time*/) { tunnel.replay_packets(); });
    run_for(100ms);
  }

  void inject_outage(Duration duration) {
    apply_command([](SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.record_fault(time);
      tunnel.probe_after_fault(time, 0s);
    });
    gateway_->get_defects().drops_packets = true;
    run_for(duration);
    gateway_->get_defects().drops_packets = false;
    run_for(5s);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      while (tunnels_.get_next_deadline() <= time_) tunnels_.handle_next_timeout(time_);
      for (RecordingPort& port : ports_) port.get_shared_port().output->flush_datagrams();
      for (SentDatagram& datagram : std::exchange(sent_, {})) {
        gateway_->handle_datagram(time_, {datagram.source, datagram.destination, datagram.payload});
      }
      gateway_->handle_timeout(time_);
    }
  }

  std::string find_violations() {
    apply_command([](SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.set_load_factor(time, 0);
      tunnel.schedule_probes(time, time);
    });
    run_for(1s);
    apply_command([](SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.get_checker().check_reachability(time - 1s);
      tunnel.get_checker().finalize_history();
    });
    return checker::list_violated_promises(findings_);
  }

  TimePoint time_{1h};
  SeededRandom random_{1};
  Environment environment_{
      .gateway = {*Endpoint::parse("192.0.2.1:500"), *Endpoint::parse("192.0.2.1:4500"),
                  *Endpoint::parse("198.51.100.1:4789")},
      .key_random = random_};
  const checker::Findings& findings_ = environment_.findings;
  TunnelConfig config_{.id = 3,
                       .peer_id = "peer.example",
                       .peer_address = *IpAddress::parse("203.0.113.1"),
                       .peer_prefix = *IpPrefix::parse("10.1.0.0/24"),
                       .network = {.vni = 100,
                                   .prefix = *IpPrefix::parse("10.2.0.0/24"),
                                   .vtep_address = *IpAddress::parse("198.51.100.2")},
                       .commitment = {100'000'000, 10'000},
                       .shape = {.sizes = {{40, 1400}}},
                       .packets_per_second = {200, 200},
                       .captures_packets = true};
  std::vector<SentDatagram> sent_;
  std::array<RecordingPort, 3> ports_{
      {{4500, sent_}, {4501, sent_}, {ReferenceGateway::vtep_port, sent_}}};
  TunnelSet tunnels_{environment_};
  std::optional<ReferenceGateway> gateway_;
};

class PeerProfileTest : public TunnelSetTest, public testing::WithParamInterface<PeerProfile> {};

TEST_P(PeerProfileTest, LosesNothingAcrossRekeysAndReplays) {
  config_.profile = GetParam();
  config_.profile.lifetimes = {2s, 3s};
  start_traffic();
  run_for(6s);
  replay_packets();
  EXPECT_EQ(find_violations(), "");
  EXPECT_NEAR(static_cast<double>(findings_.delivered.packet_count), 7.1 * 400, 200);
  EXPECT_EQ(findings_.other_losses.count, 0);
  EXPECT_GE(findings_.rekey_count, 5);
  EXPECT_EQ(findings_.replayed_packet_count, 5);
}

INSTANTIATE_TEST_SUITE_P(Profiles, PeerProfileTest,
                         testing::Values(PeerProfile{},
                                         PeerProfile{.uses_pfs = false,
                                                     .uses_esn = true,
                                                     .rekey_initiator = RekeyInitiator::peer},
                                         PeerProfile{.esp_cipher = ike::Cipher::aes_128_gcm,
                                                     .ike_cipher = ike::Cipher::aes_128_cbc,
                                                     .dh_group = ike::DhGroup::p_256,
                                                     .is_behind_nat = true,
                                                     .rekey_initiator = RekeyInitiator::gateway,
                                                     .liveness_interval = 500ms}));

class ExpiryTest : public TunnelSetTest,
                   public testing::WithParamInterface<std::tuple<RekeyInitiator, SaLifetimes>> {
 protected:
  // The SA is due at 4 s, and expires at 10 s. The IKE messages are dropped from 1 s.
  void start_ike_outage() {
    std::tie(config_.profile.rekey_initiator, config_.profile.lifetimes) = GetParam();
    config_.profile.rekey_margin = 6s;
    start_traffic();
    gateway_->get_defects().drops_ike_messages = true;
  }
};

TEST_P(ExpiryTest, LateRekeyWithinTheMarginLosesNothing) {
  start_ike_outage();
  run_for(5s);
  gateway_->get_defects().drops_ike_messages = false;
  run_for(10s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.other_losses.count, 0);
}

TEST_P(ExpiryTest, MissedRekeyIsAnOutageAndARenegotiation) {
  start_ike_outage();
  run_for(8900ms);
  EXPECT_EQ(findings_.renegotiations.count, 0);
  run_for(200ms);
  EXPECT_EQ(findings_.renegotiations.count, 1);
  const std::uint64_t delivered_count = findings_.delivered.packet_count;
  run_for(2s);
  EXPECT_EQ(findings_.delivered.packet_count, delivered_count);
  gateway_->get_defects().drops_ike_messages = false;
  run_for(2s);
  EXPECT_GT(findings_.delivered.packet_count, delivered_count);
}

INSTANTIATE_TEST_SUITE_P(
    Lifetimes, ExpiryTest,
    testing::Combine(testing::Values(RekeyInitiator::peer, RekeyInitiator::gateway),
                     testing::Values(SaLifetimes{.child = 4s}, SaLifetimes{.ike = 4s})));

TEST_F(TunnelSetTest, StrongswanProfileReconnectsAfter165SecondsWithoutAResponse) {
  config_.profile.retransmission = Retransmission::strongswan;
  config_.packets_per_second = {1, 1};
  start_traffic();
  gateway_->get_defects().drops_ike_messages = true;
  apply_command(&SimulatedTunnel::rekey_child_sa);
  run_for(164s);
  EXPECT_EQ(findings_.renegotiations.count, 0);
  run_for(3s);
  EXPECT_EQ(findings_.renegotiations.count, 1);
}

TEST_F(TunnelSetTest, DoesNotAttributeWanImpairmentsToGateway) {
  config_.wan = {.delay = 20ms,
                 .jitter = 10ms,
                 .loss_ratio = 0.05,
                 .reordering_ratio = 0.05,
                 .reordering_delay = 300ms,
                 .duplication_ratio = 0.05};
  config_.profile.lifetimes.child = 2s;
  environment_.findings.measurement_window = {time_, TimePoint::max()};
  start_traffic();
  run_for(20s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.other_losses.count, 0);
  EXPECT_LE(findings_.measured_delays.get_quantile(1), 1010us);
  // Besides the lost packets, the reordered outbound ones arrive below the peer's window.
  EXPECT_NEAR(checker::compute_ratio(findings_.delivered.packet_count,
                                     environment_.statistics.planned_packet_count),
              0.926, 0.012);
}

TEST_F(TunnelSetTest, WanLosesPacketsInBursts) {
  // A burst starts after 100 packets, or 500 ms, on average.
  config_.wan = {.loss_ratio = 0.01, .loss_duration = 100ms};
  start_traffic();
  run_for(60s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_NEAR(checker::compute_ratio(findings_.delivered.packet_count,
                                     environment_.statistics.planned_packet_count),
              5.0 / 6, 0.04);
}

TEST_F(TunnelSetTest, WanDelaysDuplicates) {
  config_.wan = {.duplication_ratio = 0.1, .duplication_delay = 3s};
  start_traffic();
  gateway_->get_defects().accepts_replays = true;
  run_for(1900ms);
  EXPECT_EQ(findings_.duplicate_deliveries.count, 0);
  run_for(1s);
  EXPECT_EQ(find_violations(), "P2");
}

TEST_F(TunnelSetTest, JumpToEndOfSequenceSpaceCausesRekey) {
  start_traffic();
  apply_command([](SimulatedTunnel& tunnel, TimePoint /*time*/) {
    tunnel.skip_sequence_numbers(1ULL << 32);
  });
  run_for(1s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.rekey_count, 1);
}

TEST_F(TunnelSetTest, ScriptedActionsAreNoViolation) {
  start_traffic();
  for (const auto command : {&SimulatedTunnel::rekey_child_sa, &SimulatedTunnel::rekey_ike_sa,
                             &SimulatedTunnel::restart_peer, &SimulatedTunnel::rebind_nat,
                             &SimulatedTunnel::close_tunnel}) {
    apply_command(command);
    run_for(1s);
  }
  EXPECT_FALSE(tunnels_.get_tunnel(config_.id).is_acknowledged());
  open_tunnel();
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.rekey_count, 2);
}

TEST_F(TunnelSetTest, ProbesMeasureOutageOfIdleTunnel) {
  config_.packets_per_second = {};
  start_traffic();
  inject_outage(700ms);
  EXPECT_EQ(find_violations(), "");
  EXPECT_NEAR(to_milliseconds(findings_.max_outage.value.value()), 675, 25);
}

TEST_F(TunnelSetTest, ProbesContinueThroughLongOutage) {
  config_.packets_per_second = {};
  start_traffic();
  inject_outage(7s);
  EXPECT_EQ(find_violations(), "P3");
  EXPECT_NEAR(to_milliseconds(findings_.max_outage.value.value()), 6975, 25);
}

TEST_F(TunnelSetTest, DetectsAcceptedReplaysFromBeforeAndAfterFault) {
  start_traffic();
  inject_outage(100ms);
  gateway_->get_defects().accepts_replays = true;
  replay_packets();
  EXPECT_EQ(find_violations(), "P2");
  EXPECT_EQ(findings_.duplicate_deliveries.count, 9);
}

TEST_F(TunnelSetTest, DetectsAcceptedWanDuplicates) {
  config_.wan = {.duplication_ratio = 0.1};
  start_traffic();
  gateway_->get_defects().accepts_replays = true;
  run_for(1s);
  EXPECT_EQ(find_violations(), "P2");
}

TEST_F(TunnelSetTest, DetectsRedirectionByReplay) {
  config_.packets_per_second.inbound = 0;
  start_traffic();
  gateway_->get_defects().follows_replays = true;
  for (int round = 0; round < 10; ++round) replay_packets();
  EXPECT_EQ(find_violations(), "P5");
  EXPECT_EQ(environment_.statistics.unmapped_port_count, findings_.other_losses.count);
}

TEST_F(TunnelSetTest, DetectsReusedNumbersThatPeerRejects) {
  start_traffic();
  gateway_->set_next_sequence_number(1);
  run_for(2s);
  EXPECT_EQ(find_violations(), "P1P5");
  EXPECT_EQ(findings_.sequence_reuses.count, environment_.statistics.window_rejection_count);
}

TEST_F(TunnelSetTest, FollowsExtendedNumbersBeyond32Bits) {
  config_.profile.uses_esn = true;
  start_traffic();
  for (std::uint64_t step = 1; step < 10; ++step) {
    gateway_->set_next_sequence_number((step << 30) - 5);
    run_for(100ms);
  }
  EXPECT_EQ(find_violations(), "");
}

TEST_F(TunnelSetTest, DetectsDeliveryIntoOtherNetwork) {
  start_traffic();
  gateway_->get_defects().vni_offset = 1;
  EXPECT_EQ(find_violations(), "P3P5P6");
}

TEST_F(TunnelSetTest, DetectsCorruptEsp) {
  start_traffic();
  gateway_->get_defects().corrupts_esp = true;
  EXPECT_EQ(find_violations(), "P3P5P6");
}

TEST_F(TunnelSetTest, DetectsRekeyWithoutCause) {
  start_traffic();
  gateway_->rekey_child_sa();
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelSetTest, ReconnectsAndCountsRenegotiationWhenGatewayDeletesTunnel) {
  start_traffic();
  gateway_->delete_all_sas();
  run_for(2s);
  EXPECT_EQ(find_violations(), "P3P5");
  EXPECT_EQ(findings_.renegotiations.count, 1);
  EXPECT_EQ(findings_.unreachable_tunnels.count, 0);
}

TEST_F(TunnelSetTest, CountsPacketsThatStalledGeneratorSkips) {
  start_traffic();
  time_ += 5s;
  run_for(1s);
  EXPECT_NEAR(static_cast<double>(environment_.statistics.skipped_packet_count), 1950, 150);
  EXPECT_NEAR(static_cast<double>(environment_.statistics.planned_packet_count), 2800, 200);
}

}  // namespace
}  // namespace ipsecgw::peer
