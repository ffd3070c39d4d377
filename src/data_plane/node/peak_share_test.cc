// A tunnel uses its tenant's peak rate on real nodes, which get no new shares.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/ip_forwarding.h"

namespace ipsecgw {
namespace {

class PeakShareTest : public testing::Test, public NodeCluster {
 public:
  static constexpr double packet_rate = 500;

  void start_tunnel(double committed_packet_rate) {
    command.mutable_spec()->mutable_network()->set_tenant("acme");
    *command.mutable_spec()->mutable_committed_rate() =
        to_proto(TrafficRate{committed_packet_rate * bits_per_packet, committed_packet_rate});
    place_tunnel(get_worker(0));
    for (std::size_t index = 0; index < node_count; ++index) {
      send_share(index, index == 0 ? 1.2 * packet_rate : 10);
    }
  }

  [[nodiscard]] proto::ControlMessage make_empty_shares(std::size_t node_index) const {
    proto::ControlMessage message;
    proto::NodeShares& shares = *message.mutable_node_shares();
    *shares.mutable_owner() = to_proto(get_worker(node_index).owner);
    shares.add_workers();
    shares.add_workers();
    return message;
  }

  void send_share(std::size_t node_index, double peak_packet_rate, bool includes_tunnel = false) {
    proto::ControlMessage message = make_empty_shares(node_index);
    proto::TenantShare& share = *message.mutable_node_shares()->mutable_workers(0)->add_tenants();
    share.set_tenant("acme");
    const TrafficRate peak{peak_packet_rate * bits_per_packet};
    *share.mutable_peak() = to_proto(TwoWayRate{peak, peak});
    if (has_shared_commitment) share.mutable_committed();
    if (shared_packet_rate) {
      const TrafficRate total{*shared_packet_rate * bits_per_packet, *shared_packet_rate};
      *share.mutable_totals()->mutable_committed() = to_proto(TwoWayRate{total, total});
    }
    if (is_burst_exhausted) share.mutable_totals()->set_is_outbound_burst_exhausted(true);
    if (includes_tunnel) share.add_arriving_tunnel_indexes(test_tunnel_index);
    send_message(get_worker(node_index).owner, message);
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
    }
    loop.run_for(settle_time);
    return static_cast<double>(edge.peer_datagrams.size()) / packet_count;
  }

  // Returns the fraction that leaves long after the last share, which allows a fifth.
  double run_traffic_without_scheduler() {
    start_tunnel(/*committed_packet_rate=*/1);
    send_share(0, packet_rate / 5);
    loop.run_for(4s);
    run_traffic(100ms);
    return run_traffic(400ms);
  }

  // Offers four times packet_rate, and moves the tunnel between two workers every 100 ms. Returns
  // the rate that leaves, as a multiple of packet_rate.
  double run_flood_through_moves(double share_packet_rate) {
    constexpr int move_count = 10;
    send_share(0, share_packet_rate);
    run_traffic(1s, 4 * packet_rate);
    is_burst_exhausted = true;
    double forwarded_count = 0;
    const TimePoint start_time = loop.get_time();
    for (int count = 1; count <= move_count; ++count) {
      send_share(count % 2, share_packet_rate, /*includes_tunnel=*/true);
      move_tunnel(get_worker(count % 2));
      run_traffic(100ms, 4 * packet_rate);
      forwarded_count += static_cast<double>(edge.peer_datagrams.size());
    }
    return forwarded_count / to_seconds(loop.get_time() - start_time) / packet_rate;
  }

  // Starts to move a tunnel that exceeds its own peak rate, while the source reads no release
  // request for stall_duration.
  void start_slow_move(Duration stall_duration) {
    command.mutable_spec()->set_peak_bits_per_second(
        static_cast<std::uint64_t>(packet_rate * bits_per_packet));
    start_tunnel(/*committed_packet_rate=*/packet_rate);
    run_traffic(500ms, 4 * packet_rate);
    network.set_delivery_policy(
        [this, end_time = loop.get_time() + stall_duration](const ReceivedDatagram& datagram) {
          const Duration delay = is_transfer_datagram(datagram) ? end_time - loop.get_time() : 0s;
          return std::vector{std::max(delay, network_delay)};
        });
    commit_acquire(get_worker(1));
    send_command();
  }

  // Returns the burst that leaves the target after such a move, in milliseconds of the peak rate.
  double measure_burst_after_slow_release(Duration stall_duration) {
    start_slow_move(stall_duration);
    run_traffic(stall_duration, 4 * packet_rate);
    steer_tunnel();
    return measure_burst_after_activation();
  }

  double measure_burst_after_activation() {
    wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
    edge = {};
    for (int count = 0; count < packet_rate; ++count) send_outbound(count);
    loop.run_for(settle_time);
    return 1000 * static_cast<double>(edge.peer_datagrams.size()) / packet_rate;
  }

  std::uint8_t ds_field = 0;
  bool is_burst_exhausted = false;
  bool has_shared_commitment = false;
  std::optional<double> shared_packet_rate;  // Without it, shares have no totals.
  const double bits_per_packet = 8.0 * static_cast<double>(make_outbound_packet(0).size());
};

TEST_F(PeakShareTest, TunnelTakesItsPartThroughMovesInQuickSuccession) {
  start_tunnel(/*committed_packet_rate=*/10);
  ASSERT_EQ(run_traffic(600ms), 1);
  move_tunnel(get_worker(1));
  EXPECT_EQ(run_traffic(100ms), 1);
  send_share(1, 10);  // It was computed before the move.
  EXPECT_EQ(run_traffic(200ms), 1);
  move_tunnel(get_worker(2));
  EXPECT_EQ(run_traffic(400ms), 1);
}

TEST_F(PeakShareTest, PartCountsOnlyUntilAShareIncludesTheTunnel) {
  start_tunnel(/*committed_packet_rate=*/10);
  run_traffic(600ms);
  move_tunnel(get_worker(1));
  run_traffic(100ms, 4 * packet_rate);
  send_share(1, packet_rate, /*includes_tunnel=*/true);
  run_traffic(100ms, 4 * packet_rate);
  EXPECT_NEAR(run_traffic(200ms, 4 * packet_rate), 0.25, 0.03);
}

TEST_F(PeakShareTest, MoveDoesNotRefillTheTunnelsOwnBuckets) {
  start_tunnel(/*committed_packet_rate=*/packet_rate / 2);
  run_traffic(1s);
  move_tunnel(get_worker(1));
  send_share(1, 1, /*includes_tunnel=*/true);
  EXPECT_NEAR(run_traffic(200ms), 0.5, 0.1);
}

// The parameter is the DS field.
class RepeatedMoveTest : public PeakShareTest, public testing::WithParamInterface<std::uint8_t> {
 public:
  RepeatedMoveTest() { ds_field = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, RepeatedMoveTest, testing::Values(0, ds_field_expedited));

TEST_P(RepeatedMoveTest, TunnelStaysWithinItsTenantsPeakRate) {
  start_tunnel(/*committed_packet_rate=*/10);
  EXPECT_NEAR(run_flood_through_moves(packet_rate - 10), 1, 0.03);
}

TEST_P(RepeatedMoveTest, TunnelStaysWithinATenantsPeakRateThatIsMostlyCommitted) {
  start_tunnel(/*committed_packet_rate=*/0.8 * packet_rate);
  EXPECT_NEAR(run_flood_through_moves(0.2 * packet_rate), 1, 0.03);
}

TEST_P(RepeatedMoveTest, TunnelStaysWithinItsOwnPeakRate) {
  command.mutable_spec()->set_peak_bits_per_second(
      static_cast<std::uint64_t>(packet_rate * bits_per_packet));
  start_tunnel(/*committed_packet_rate=*/packet_rate);
  EXPECT_NEAR(run_flood_through_moves(10 * packet_rate), 1, 0.03);
}

TEST_F(PeakShareTest, SlowReleaseDoesNotRefillAMovedBucketTwice) {
  EXPECT_THAT(measure_burst_after_slow_release(201ms),
              testing::AllOf(testing::Gt(0), testing::Lt(15)));
}

TEST_F(PeakShareTest, MovedBucketRefillsDuringASlowReleaseAndItsResponse) {
  start_slow_move(101ms);
  steer_tunnel();
  loop.run_for(100ms + 300us);  // The target has sent its last request before the release.
  network.set_delivery_policy([](const ReceivedDatagram& datagram) {
    return std::vector{is_transfer_datagram(datagram) ? Duration(40ms) : network_delay};
  });
  EXPECT_NEAR(measure_burst_after_activation(), 145, 8);
}

// The target repeats its request every 50 ms.
TEST_F(PeakShareTest, KnownIssueWaitOfTheLatestRequestRefillsAMovedBucketTwice) {
  const double burst_milliseconds = measure_burst_after_slow_release(245ms);
  EXPECT_LT(burst_milliseconds, 65);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(burst_milliseconds, 15), "burst_milliseconds");
}

TEST_F(PeakShareTest, KnownIssueOutboundPacketsThatWaitForAReleaseGetANewBurst) {
  start_slow_move(200ms);
  loop.run_for(settle_time);
  steer_tunnel();
  const double peak_rate_multiple = 4 * run_traffic(250ms, 4 * packet_rate);
  ASSERT_TRUE(has_phase(proto::TUNNEL_PHASE_ACTIVE));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(peak_rate_multiple, 1.1), "peak_rate_multiple");
}

TEST_F(PeakShareTest, KnownIssuePacketsThatWaitForAReleaseLackTheirTunnelsPart) {
  start_tunnel(/*committed_packet_rate=*/10);
  ASSERT_EQ(run_traffic(600ms), 1);
  drop_datagrams(is_transfer_datagram);
  commit_acquire(get_worker(1));
  send_command();
  loop.run_for(settle_time);
  steer_tunnel();
  run_traffic(100ms);
  heal_network();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  const std::uint64_t drop_count = get_drop_count(get_worker(1), DropReason::above_peak_rate);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

TEST_F(PeakShareTest, NodeIgnoresTheSharesOfADeposedScheduler) {
  start_tunnel(/*committed_packet_rate=*/10);
  loop.run_for(settle_time);
  const auto successor = control_network.create_transport(
      loop, {IncarnationId::generate(random), Role::controller, "successor"});
  loop.run_for(settle_time);
  proto::ControlMessage message;
  *message.mutable_node_directive() = make_directive(0);
  successor->send_message(nodes[0].get_incarnation(), message);
  loop.run_for(settle_time);

  send_share(0, 10);

  EXPECT_EQ(run_traffic(600ms), 1);
}

TEST_F(PeakShareTest, ReportOmitsTrafficFromTheTimeWithoutAShare) {
  start_tunnel(/*committed_packet_rate=*/packet_rate);
  run_traffic(600ms);
  send_message(get_worker(0).owner, make_empty_shares(0));
  run_traffic(2s);
  send_share(0, 2 * packet_rate);
  double reported_rate = 0;
  for (int count = 0; count < 8; ++count) {
    run_traffic(100ms);
    for (const auto& tenant : node_demands.at(get_worker(0).owner).workers(0).tenants()) {
      reported_rate = tenant.committed().outbound_packets_per_second();
      EXPECT_LE(reported_rate, 1.05 * packet_rate);
    }
  }
  EXPECT_GE(reported_rate, 0.9 * packet_rate);
}

TEST_F(PeakShareTest, PeakRateRemainsWithoutAScheduler) {
  EXPECT_NEAR(run_traffic_without_scheduler(), 0.2, 0.03);
}

TEST_F(PeakShareTest, PeakRateBesideASharedCommitmentRemainsWithoutAScheduler) {
  has_shared_commitment = true;
  shared_packet_rate = packet_rate / 10;
  EXPECT_NEAR(run_traffic_without_scheduler(), 0.2, 0.03);
}

TEST_F(PeakShareTest, WorkerPassesTheWholeSharedCommitmentWithoutAScheduler) {
  has_shared_commitment = true;
  shared_packet_rate = packet_rate / 2;
  run_traffic_without_scheduler();
  EXPECT_NEAR(run_traffic(1s), 0.5, 0.03);
}

TEST_F(PeakShareTest, PartWithoutTotalsDropsNoSharedCommitmentWithoutAScheduler) {
  has_shared_commitment = true;
  EXPECT_EQ(run_traffic_without_scheduler(), 1);
}

}  // namespace
}  // namespace ipsecgw
