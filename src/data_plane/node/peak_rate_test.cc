// A tunnel meets peak rates on real nodes, which get their fair rates from the test.
#include <gtest/gtest.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/capacity/share_interval.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

class PeakRateTest : public testing::Test, public NodeCluster {
 public:
  static constexpr double packet_rate = 500;

  void start_tunnel(double committed_packet_rate, double fair_packet_rate) {
    command.mutable_spec()->mutable_network()->set_tenant("acme");
    *command.mutable_spec()->mutable_committed_rate() =
        to_proto(TrafficRate{committed_packet_rate * bits_per_packet, committed_packet_rate});
    place_tunnel(get_worker(0));
    send_fair_rate(fair_packet_rate);
  }

  // To the first worker of each node. nullopt removes the tenant's share.
  void send_fair_rate(std::optional<double> fair_packet_rate) {
    for (std::size_t node_index = 0; node_index < node_count; ++node_index) {
      proto::ControlMessage message;
      proto::NodeShares& shares = *message.mutable_node_shares();
      *shares.mutable_owner() = to_proto(get_worker(node_index).owner);
      shares.add_workers();
      shares.add_workers();
      if (fair_packet_rate) {
        proto::TenantShare& share = *shares.mutable_workers(0)->add_tenants();
        share.set_tenant("acme");
        share.mutable_fair_rates()->set_outbound_bits_per_second(
            static_cast<float>(*fair_packet_rate * bits_per_packet));
        if (has_shared_commitment) share.mutable_committed();
      }
      send_message(get_worker(node_index).owner, message);
    }
  }

  // Returns the fraction of the packets that leave.
  double run_traffic(Duration duration, double rate = packet_rate) {
    edge = {};
    const auto packet_count = static_cast<int>(rate * to_seconds(duration));
    for (int count = 0; count < packet_count; ++count) {
      Bytes packet = make_outbound_packet(count);
      packet[1] = ds_field;
      write_checksum(MutableByteSpan(packet).first(ipv4_header_size), ipv4_checksum_offset);
      frontends[1].steer_packet(make_tenant_record(), packet);
      loop.run_for(duration / packet_count);
      count_reported_packets();
    }
    loop.run_for(settle_time);
    forwarded_count += static_cast<double>(edge.peer_datagrams.size());
    return static_cast<double>(edge.peer_datagrams.size()) / packet_count;
  }

  void count_reported_packets() {
    for (const auto& [owner, demand] : std::exchange(node_demands, {})) {
      for (const proto::TenantDemand& tenant : demand.workers(0).tenants()) {
        last_report = tenant;
        reported_count += (tenant.outbound().committed_bits_per_second() +
                           tenant.outbound().forwarded_excess_bits_per_second()) *
                          to_seconds(share_interval) / bits_per_packet;
      }
    }
  }

  // The source reads no release request for stall_duration.
  void start_slow_move(Duration stall_duration) {
    network.set_delivery_policy(
        [this, end_time = loop.get_time() + stall_duration](const ReceivedDatagram& datagram) {
          const Duration delay = is_transfer_datagram(datagram) ? end_time - loop.get_time() : 0s;
          return std::vector{std::max(delay, network_delay)};
        });
    commit_acquire(get_worker(1));
    send_command();
    loop.run_for(settle_time);
    steer_tunnel();
  }

  std::uint8_t ds_field = 0;
  bool has_shared_commitment = false;
  double forwarded_count = 0;
  double reported_count = 0;
  proto::TenantDemand last_report;
  const double bits_per_packet = 8.0 * static_cast<double>(make_outbound_packet(0).size());
};

TEST_F(PeakRateTest, TunnelBelowItsFairRateLosesNothingInMovesInQuickSuccession) {
  start_tunnel(/*committed_packet_rate=*/10, /*fair_packet_rate=*/packet_rate);
  ASSERT_EQ(run_traffic(600ms), 1);
  for (const std::size_t node_index : {1, 2, 0}) {
    move_tunnel(get_worker(node_index));
    EXPECT_EQ(run_traffic(300ms), 1);
  }
}

TEST_F(PeakRateTest, PacketsThatWaitForAReleaseAreNotLimited) {
  start_tunnel(/*committed_packet_rate=*/10, /*fair_packet_rate=*/packet_rate);
  ASSERT_EQ(run_traffic(600ms), 1);
  start_slow_move(500ms);
  run_traffic(600ms);
  ASSERT_TRUE(has_phase(proto::TUNNEL_PHASE_ACTIVE));
  EXPECT_EQ(get_drop_count(get_worker(1), DropReason::above_peak_rate), 0);
}

// The parameter is the DS field.
class MovedFloodTest : public PeakRateTest, public testing::WithParamInterface<std::uint8_t> {
 public:
  MovedFloodTest() { ds_field = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, MovedFloodTest, testing::Values(0, ds_field_expedited));

TEST_P(MovedFloodTest, SlowMoveAddsOneBurstToTheTunnelsOwnPeakRate) {
  command.mutable_spec()->set_peak_bits_per_second(
      static_cast<std::uint64_t>(packet_rate * bits_per_packet));
  start_tunnel(/*committed_packet_rate=*/packet_rate, /*fair_packet_rate=*/10 * packet_rate);
  run_traffic(500ms, 4 * packet_rate);
  start_slow_move(245ms);
  const double forwarded_seconds = 4 * run_traffic(1s, 4 * packet_rate);
  EXPECT_NEAR(forwarded_seconds, ds_field == 0 ? 1.25 : 1.5, 0.01);
}

// The scheduler repays what the reports show, so the bursts of moves leave the tenant's mean alone.
TEST_P(MovedFloodTest, ReportsCountAllTrafficThroughMoves) {
  start_tunnel(/*committed_packet_rate=*/0.8 * packet_rate, /*fair_packet_rate=*/0.2 * packet_rate);
  loop.run_for(3 * share_interval);
  for (std::size_t count = 1; count <= 10; ++count) {
    run_traffic(130ms, 4 * packet_rate);
    move_tunnel(get_worker(count % 2));
  }
  for (Duration time{}; time < 3 * share_interval; time += 10ms) {
    loop.run_for(10ms);
    count_reported_packets();
  }
  EXPECT_NEAR(reported_count / forwarded_count, 1, 0.001);
}

TEST_F(PeakRateTest, ReportsCountTheTrafficOfATunnelThatArrivesBeforeItsShare) {
  start_tunnel(/*committed_packet_rate=*/0.8 * packet_rate, /*fair_packet_rate=*/0.2 * packet_rate);
  send_fair_rate(std::nullopt);
  loop.run_for(1s);
  move_tunnel(get_worker(1));
  send_fair_rate(0.2 * packet_rate);
  run_traffic(90ms, 4 * packet_rate);
  for (Duration time{}; time < 3 * share_interval; time += 10ms) {
    loop.run_for(10ms);
    count_reported_packets();
  }
  // The first report covers up to 1.5 times share_interval.
  EXPECT_GE(reported_count / forwarded_count, 0.66);
  EXPECT_LE(reported_count / forwarded_count, 1.001);
}

TEST_F(PeakRateTest, FullBucketsOfAMovedTunnelDoNotHideItsExcess) {
  has_shared_commitment = true;
  start_tunnel(/*committed_packet_rate=*/0.9 * packet_rate, /*fair_packet_rate=*/packet_rate);
  move_tunnel(get_worker(1));
  run_traffic(3 * share_interval + 20ms);
  ASSERT_EQ(last_report.tunnels_size(), 1);
  EXPECT_NEAR(last_report.tunnels(0).excess().outbound_packets_per_second(), 0.1 * packet_rate, 6);
}

TEST_F(PeakRateTest, NodeIgnoresTheSharesOfADeposedScheduler) {
  start_tunnel(/*committed_packet_rate=*/10, /*fair_packet_rate=*/packet_rate);
  loop.run_for(settle_time);
  const auto successor = control_network.create_transport(
      loop, {IncarnationId::generate(random), Role::controller, "successor"});
  loop.run_for(settle_time);
  proto::ControlMessage message;
  *message.mutable_node_directive() = make_directive(0);
  successor->send_message(nodes[0].get_incarnation(), message);
  loop.run_for(settle_time);

  send_fair_rate(10);

  EXPECT_EQ(run_traffic(600ms), 1);
}

TEST_F(PeakRateTest, ReportOmitsTrafficFromTheTimeWithoutAShare) {
  start_tunnel(/*committed_packet_rate=*/packet_rate, /*fair_packet_rate=*/packet_rate);
  run_traffic(600ms);
  send_fair_rate(std::nullopt);
  run_traffic(2s);
  send_fair_rate(packet_rate);
  double reported_rate = 0;
  for (int count = 0; count < 8; ++count) {
    run_traffic(100ms);
    reported_rate = last_report.outbound().committed_bits_per_second() / bits_per_packet;
    EXPECT_LE(reported_rate, 1.05 * packet_rate);
  }
  EXPECT_GE(reported_rate, 0.9 * packet_rate);
}

TEST_F(PeakRateTest, FairRateRemainsWithoutASchedulerAlsoAfterAMove) {
  has_shared_commitment = true;
  start_tunnel(/*committed_packet_rate=*/1, /*fair_packet_rate=*/packet_rate / 5);
  loop.run_for(10s);
  for (const std::size_t node_index : {1, 2}) {
    run_traffic(100ms);
    EXPECT_NEAR(run_traffic(400ms), 0.2, 0.01);
    move_tunnel(get_worker(node_index));
  }
}

}  // namespace
}  // namespace ipsecgw
