// Tenants' shared commitments in a whole scheduler. Nodes have 1 Gbit/s.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control_plane/scheduler/testing/share_harness.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t mbit = 1'000'000;
constexpr std::uint64_t gbit = 1000 * mbit;

class SharedCommitmentTest : public testing::Test, public ShareHarness {
 protected:
  explicit SharedCommitmentTest(const PoolOptions& options = {}) : ShareHarness(options) {
    set_log_level(LogLevel::error);
    EXPECT_TRUE(run_request(make_create_tenant("other")));
    EXPECT_TRUE(run_request(make_create_network({"other", "prod"}, 2)));
  }

  int create_other_tunnels(int count) {
    return create_tunnels(count, {.rate = {10 * mbit, 100}, .network = {"other", "prod"}});
  }

  void replace_scheduler() {
    control_plane.get_controller(0).service.reset();
    control_plane.elect_scheduler(1);
  }
};

TEST_F(SharedCommitmentTest, PoolReservesTheTotalBesideItsFailureReserve) {
  add_nodes(4);
  EXPECT_EQ(format_outcome(run_request(make_share_commitment(3001 * mbit))),
            "committed_rate: 3.001 Gbit/s exceeds the capacity that the pool has free beside its "
            "failure reserve, which is at most 3 Gbit/s");
  EXPECT_FALSE(state.tenants.find_record("acme")->has_committed_rate());
  ASSERT_TRUE(run_request(make_share_commitment(2500 * mbit)));
  EXPECT_EQ(create_other_tunnels(30), 30);
  replace_scheduler();
  EXPECT_EQ(create_other_tunnels(30), 20);
  EXPECT_THAT(format_outcome(run_request(make_set_draining({"n0"}, true))),
              HasSubstr("shared commitments"));

  ASSERT_TRUE(run_request(make_share_commitment(0)));
  EXPECT_EQ(create_other_tunnels(30), 30);
  EXPECT_TRUE(run_request(make_set_draining({"n0"}, true)));
}

TEST_F(SharedCommitmentTest, EachFrontendGroupOfTheTenantMustCarryTheTotal) {
  add_nodes(4);
  control_plane.add_frontend("small", {gbit, 1'000'000});
  proto::AdminRequest creation = make_create_network({"acme", "lab"}, 3);
  creation.mutable_create_network()->set_frontend_group("small");
  ASSERT_TRUE(run_request(make_share_commitment(2 * gbit)));
  EXPECT_THAT(format_outcome(run_request(creation)),
              HasSubstr("frontend_group: the tenant's shared"));
  ASSERT_TRUE(run_request(make_share_commitment(gbit)));
  ASSERT_TRUE(run_request(creation));
  EXPECT_THAT(format_outcome(run_request(make_share_commitment(2 * gbit))),
              HasSubstr("group 'small'"));
  ASSERT_TRUE(run_request(make_delete_network({"acme", "lab"})));
  EXPECT_TRUE(run_request(make_share_commitment(2 * gbit)));
}

TEST_F(SharedCommitmentTest, ShiftThatFitsItsWorkersWritesNothing) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(100), 100);
  ASSERT_TRUE(run_request(make_share_commitment(900 * mbit)));
  run_demand(1s);
  const Revision revision = state.get_revision();
  for (int count = 0; count < 10; ++count) {
    shuffle_demand(900 * mbit, /*exponent=*/2);
    EXPECT_LE(run_demand(3s), 2s);
  }
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(SharedCommitmentTest, FullPoolServesEachShiftWithinTwoSecondsAlsoAfterNodeFails) {
  add_nodes(8);
  ASSERT_EQ(create_tunnels(300), 300);
  ASSERT_TRUE(run_request(make_share_commitment(4 * gbit)));
  ASSERT_EQ(create_other_tunnels(300), 270);
  for (int count = 0; count < 10; ++count) {
    if (count == 5) {
      EXPECT_LE(max_worker_rate, gbit / committable_share);
      control_plane.fail_node(owners[0]);
    } else {
      shuffle_demand(3700 * mbit, /*exponent=*/1);
    }
    EXPECT_LE(run_demand(4s), 2s) << "shift " << count;
    if (count < 5) {
      EXPECT_THAT(list_violations(), IsEmpty());
    }
  }
}

TEST_F(SharedCommitmentTest, MovesEndAlthoughThePoolHasLostMoreThanItsReserve) {
  add_nodes(8);
  ASSERT_EQ(create_tunnels(300), 300);
  ASSERT_TRUE(run_request(make_share_commitment(6700 * mbit)));
  shuffle_demand(6700 * mbit, /*exponent=*/1);
  control_plane.fail_node(owners[0]);
  control_plane.fail_node(owners[1]);
  run_demand(10s);
  move_count = 0;
  run_demand(5s);
  EXPECT_EQ(move_count, 0);
  EXPECT_GT(forwarded_rate, 5600 * mbit);
}

TEST_F(SharedCommitmentTest, SharesFollowAMoveAtOnce) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(8), 8);
  ASSERT_TRUE(run_request(make_share_commitment(500 * mbit, /*peak_bits_per_second=*/600 * mbit)));
  demands[get_index(0)] = 450 * mbit;
  run_demand(2s);
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(run_request(make_move_tunnel({"acme", "t0"}, "")));
    EXPECT_EQ(run_demand(1050ms), 0s) << "move " << count;
  }
}

class ShareFailoverTest : public SharedCommitmentTest {
 protected:
  ShareFailoverTest() {
    add_nodes(4);
    EXPECT_EQ(create_tunnels(12), 12);
  }

  // Fails the node of tunnel t0. Returns for how long after its failover the demand is not served.
  Duration measure_failover() {
    run_demand(3s);
    EXPECT_EQ(run_demand(1s), 0s);
    control_plane.fail_node(to_owner_id(get_assignment({"acme", "t0"}).worker().owner()));
    const auto has_failed_over = [&] {
      return state.is_owner_active(
          to_owner_id(state.placements.find_record(get_index(0))->worker().owner()));
    };
    loop.run_for(10ms);
    EXPECT_TRUE(loop.run_until(has_failed_over, 1s));
    return run_demand(2s);
  }
};

TEST_F(ShareFailoverTest, FailoverKeepsTheShareOfATunnelOnTheFirstFallback) {
  ASSERT_TRUE(run_request(make_share_commitment(2 * gbit)));
  const std::string fallback_name = get_node_name(get_assignment({"acme", "t0"}).fallback());
  ASSERT_TRUE(run_request(make_move_tunnel({"acme", "t1"}, fallback_name)));
  demands[get_index(0)] = demands[get_index(1)] = 700 * mbit;

  EXPECT_EQ(measure_failover(), 0s);
  EXPECT_THAT(list_violations(), IsEmpty());
}

// Only a move makes room for t0.
TEST_F(ShareFailoverTest, KnownIssueFailoverCutsSharesIfNoWorkerHasRoom) {
  ASSERT_TRUE(run_request(make_share_commitment(2 * gbit)));
  for (int number = 0; number < 4; ++number) {
    ASSERT_TRUE(run_request(
        make_move_tunnel({"acme", fmt::format("t{}", number)}, fmt::format("n{}", number))));
    demands[get_index(number)] = number == 0 ? 700 * mbit : 400 * mbit;
  }

  const Duration duration = measure_failover();
  EXPECT_LE(duration, 1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(duration, 0s), "duration");
}

TEST_F(SharedCommitmentTest, TunnelsThatNoReportListsKeepTheirSharesThroughAFailover) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(800, {.rate = {mbit / 10, 10}}), 800);
  ASSERT_TRUE(run_request(make_share_commitment(2 * gbit)));
  shuffle_demand(2 * gbit, /*exponent=*/0);
  run_demand(3s);
  ASSERT_EQ(run_demand(1s), 0s);
  control_plane.fail_node(owners[0]);
  const auto has_failed_over = [&] {
    return std::ranges::none_of(state.placements.get_entries(), [&](const auto& entry) {
      return to_owner_id(entry.second.record.worker().owner()) == owners[0];
    });
  };
  ASSERT_TRUE(loop.run_until(has_failed_over, 1s));
  EXPECT_EQ(run_demand(2s), 0s);
}

TEST_F(SharedCommitmentTest, WorkerWithManySmallTunnelsIsOffloaded) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(1200, {.rate = {mbit / 10, 10}}), 1200);
  ASSERT_TRUE(run_request(make_share_commitment(2 * gbit)));
  for (const auto& [index, entry] : state.placements.get_entries()) {
    if (to_owner_id(entry.record.worker().owner()) == owners[0]) demands[index] = 0;
  }
  for (auto& [index, demand] : demands) demand = 1.6e9 / static_cast<double>(demands.size());
  EXPECT_LE(run_demand(4s), 2s);
  EXPECT_LE(move_count, demands.size() / 2);
}

TEST_F(SharedCommitmentTest, NewSchedulerKeepsTheShares) {
  add_nodes(4);
  ASSERT_EQ(create_tunnels(100), 100);
  ASSERT_TRUE(run_request(make_share_commitment(900 * mbit)));
  shuffle_demand(900 * mbit, /*exponent=*/2);
  run_demand(3s);
  replace_scheduler();
  EXPECT_EQ(run_demand(3s), 0s);
}

TEST_F(SharedCommitmentTest, PeakRateLimitsTheTotalWhereverTheDemandIs) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(100), 100);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/400 * mbit)));
  for (const double exponent : {0, 1, 5}) {
    shuffle_demand(800 * mbit, exponent);
    EXPECT_NEAR(measure_mean_rate(60s), 400 * mbit, 8 * mbit) << exponent;
    EXPECT_NEAR(forwarded_rate, 400 * mbit, mbit) << exponent;
  }
  ASSERT_TRUE(run_request(make_share_commitment(0)));
  EXPECT_LE(run_demand(2s), 1s);
}

TEST_F(SharedCommitmentTest, KnownIssueTenantExceedsItsPeakRateWithoutAScheduler) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(8), 8);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/100 * mbit)));
  demands[get_index(0)] = 800 * mbit;
  ASSERT_LE(measure_mean_rate(60s), 110 * mbit);

  control_plane.get_controller(0).service.reset();
  shuffle_demand(800 * mbit, /*exponent=*/0);

  const double mean_rate = measure_mean_rate(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(mean_rate, 110 * mbit), "mean_rate");
}

TEST_F(SharedCommitmentTest, KnownIssueSurgeOfManyIdleTunnelsExceedsThePeakRate) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(100), 100);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/10 * mbit)));
  run_demand(3s);

  shuffle_demand(2 * gbit, /*exponent=*/0);

  const double mean_rate = measure_mean_rate(60s);
  EXPECT_LE(forwarded_rate, 10 * mbit);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(mean_rate, 11 * mbit), "mean_rate");
}

TEST_F(SharedCommitmentTest, TrafficThatHasLeftAWorkerDoesNotCountWhenATunnelMovesThere) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(2, {.rate = {50 * mbit, 100}}), 2);
  for (const char* name : {"t0", "t1"})
    ASSERT_TRUE(run_request(make_move_tunnel({"acme", name}, "n1")));
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/100 * mbit)));
  committed_traffic[get_index(0)] = 50 * mbit;
  demands[get_index(1)] = 30 * mbit;
  for (const char* node : {"n0", "n1"}) {
    ASSERT_TRUE(run_request(make_move_tunnel({"acme", "t0"}, node)));
    run_demand(3s);
  }
  ASSERT_TRUE(run_request(make_move_tunnel({"acme", "t1"}, "n0")));
  EXPECT_EQ(run_demand(1s), 0s);
}

TEST_F(SharedCommitmentTest, CommittedTrafficOfAMovedTunnelCountsTowardThePeakRate) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(1, {.rate = {50 * mbit, 100}}), 1);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/100 * mbit)));
  committed_traffic[get_index(0)] = 50 * mbit;
  demands[get_index(0)] = 200 * mbit;
  run_demand(20s);
  ASSERT_NEAR(forwarded_rate, 50 * mbit, mbit);
  constexpr int count = 60;
  double mean_rate = 0;
  for (int index = 0; index < count; ++index) {
    ASSERT_TRUE(run_request(make_move_tunnel({"acme", "t0"}, "")));
    mean_rate += measure_mean_rate(1s) / count;
  }
  EXPECT_NEAR(mean_rate, 50 * mbit, mbit);
}

TEST_F(SharedCommitmentTest, BurstsThatChangeWorkersBelowThePeakRateLoseNothing) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(16), 16);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/100 * mbit)));
  run_demand(2s);
  for (int count = 0; count < 100; ++count) {
    demands = {{get_index(count * 5 % 16), 25 * mbit}};
    EXPECT_EQ(run_demand(100ms), 0s) << "burst " << count;
  }
}

TEST_F(SharedCommitmentTest, WorkerAndFallbackGetTheSameFairRate) {
  add_nodes(4);
  is_flooded = false;
  ASSERT_EQ(create_tunnels(1), 1);
  ASSERT_TRUE(run_request(make_share_commitment(0, /*peak_bits_per_second=*/100 * mbit)));
  demands[get_index(0)] = 200 * mbit;
  run_demand(20s);
  const proto::AssignmentRecord assignment = get_assignment({"acme", "t0"});
  const auto get_fair_rate = [&](const proto::WorkerId& worker) {
    return find_share(to_worker_id(worker)).value().fair_rates().inbound_bits_per_second();
  };
  EXPECT_NEAR(get_fair_rate(assignment.worker()), 100 * mbit, mbit);
  EXPECT_EQ(get_fair_rate(assignment.fallback()), get_fair_rate(assignment.worker()));
}

class ExtraRateTest : public SharedCommitmentTest {
 protected:
  explicit ExtraRateTest(std::uint32_t failure_domain_size = 1)
      : SharedCommitmentTest({.max_node_count = 12,
                              .scale_in_delay = 5s,
                              .start_timeout = 5s,
                              .failure_domain_size = failure_domain_size}) {
    run_demand(3s);
  }

  Expected<void> book_extra_rate(std::uint64_t rate, Duration start_delay, Duration duration) {
    proto::TenantRecord values;
    proto::ExtraRate& extra = *values.mutable_extra_rate();
    extra.set_bits_per_second(rate);
    extra.set_start_unix_milliseconds((loop.get_wall_time().time_since_epoch() + start_delay) /
                                      1ms);
    extra.set_end_unix_milliseconds(extra.start_unix_milliseconds() + duration / 1ms);
    return run_request(make_update_shared_rates(values));
  }
};

TEST_F(ExtraRateTest, PoolGrowsBeforeThePeriodAndShrinksAfterIt) {
  ASSERT_EQ(create_tunnels(200), 200);
  EXPECT_THAT(format_outcome(book_extra_rate(11 * gbit, 20s, 10s)),
              HasSubstr("at most 10.8 Gbit/s"));
  ASSERT_TRUE(book_extra_rate(8 * gbit, 20s, 10s));
  run_demand(9s);
  EXPECT_EQ(fleet.get_machine_count(), 4);
  run_demand(11s);
  EXPECT_EQ(state.nodes.get_entries().size(), 11);

  shuffle_demand(7800 * mbit, /*exponent=*/0.5);
  EXPECT_LE(run_demand(9s), 2s);
  run_demand(2s);
  EXPECT_EQ(forwarded_rate, 0);
  run_demand(10s);
  EXPECT_EQ(fleet.get_machine_count(), 4);
}

TEST_F(ExtraRateTest, ShareExcludesAnExtraRateBeforeItsPeriod) {
  ASSERT_EQ(create_tunnels(1), 1);
  ASSERT_TRUE(book_extra_rate(gbit, 1h, 1h));
  demands[get_index(0)] = 100 * mbit;
  EXPECT_EQ(measure_mean_rate(3s), 0);
}

TEST_F(ExtraRateTest, BookingLimitsLaterAdmissionsToMaxNodes) {
  ASSERT_TRUE(book_extra_rate(10'900 * mbit, 1h, 1h));
  EXPECT_EQ(create_other_tunnels(20), 10);
}

TEST_F(ExtraRateTest, NodeThatTheOperatorDrainsBacksNoBooking) {
  ASSERT_TRUE(run_request(make_set_draining({"node-1"}, true)));
  run_demand(3s);
  EXPECT_THAT(format_outcome(book_extra_rate(10'900 * mbit, 1h, 1h)),
              HasSubstr("at most 10 Gbit/s"));
  ASSERT_TRUE(book_extra_rate(9900 * mbit, 1h, 1h));
  EXPECT_THAT(format_outcome(run_request(make_set_draining({"node-2"}, true))),
              HasSubstr("shared commitments"));
}

TEST_F(ExtraRateTest, PoolShrinksAlthoughABookingNeedsEveryNode) {
  ASSERT_TRUE(run_request(make_share_commitment(5 * gbit)));
  ASSERT_TRUE(book_extra_rate(10'900 * mbit, 1h, 1h));
  run_demand(10s);
  EXPECT_EQ(fleet.get_machine_count(), 4);
}

class LargeDomainTest : public ExtraRateTest {
 protected:
  LargeDomainTest() : ExtraRateTest(/*failure_domain_size=*/3) {}
};

TEST_F(LargeDomainTest, BookingLeavesTheReserveOfThePoolAtMaxNodes) {
  EXPECT_THAT(format_outcome(book_extra_rate(9100 * mbit, 1h, 1h)), HasSubstr("at most 9 Gbit/s"));
  EXPECT_TRUE(book_extra_rate(9 * gbit, 1h, 1h));
}

TEST_F(LargeDomainTest, ReserveCountsNoDomainThatTheStoppedNodesCannotFill) {
  ASSERT_TRUE(run_request(make_share_commitment(9 * gbit)));
  run_demand(3s);
  ASSERT_EQ(state.nodes.get_entries().size(), 12);  // Each is a failure domain.
  EXPECT_THAT(format_outcome(book_extra_rate(11'100 * mbit, 1h, 1h)),
              HasSubstr("at most 11 Gbit/s"));
  EXPECT_TRUE(book_extra_rate(11 * gbit, 1h, 1h));
}

TEST_F(ExtraRateTest, CommitmentWaitsForTheNodesThatItNeeds) {
  EXPECT_TRUE(run_request(make_share_commitment(8 * gbit)));
  EXPECT_GE(state.nodes.get_entries().size(), 9);
}

TEST_F(SharedCommitmentTest, OneWayCommitmentReservesHalf) {
  add_nodes(2);
  proto::AdminRequest request = make_create_tunnel({.rate = {mbit, 100}});
  request.mutable_create_tunnel()
      ->mutable_tunnel()
      ->mutable_outbound_committed_rate()
      ->set_bits_per_second(999 * mbit);
  ASSERT_TRUE(run_request(request));
  EXPECT_EQ(create_other_tunnels(60), 50);
}

// Its front end steers without a limit, and carries 100.5 Mbit/s of transit commitments.
class TransitAdmissionTest : public SharedCommitmentTest {
 protected:
  TransitAdmissionTest() {
    const auto [incarnation, entry] = *state.frontends.get_entries().begin();
    proto::FrontendRecord record = entry.record;
    proto::CostModel& model = *record.mutable_transit_cost_model();
    model.set_cpu_share(1);
    model.add_costs()->set_nanoseconds_per_byte(
        static_cast<float>(committable_share * 4e9 / 100.5e6));
    control_plane.put_record(&ClusterState::frontends, incarnation, record);
    add_nodes(4);
  }

  std::string set_transit(bool allows_transit) {
    proto::AdminRequest request;
    proto::NetworkRecord& network = *request.mutable_update_network()->mutable_network();
    network.set_tenant("acme");
    network.set_name("prod");
    network.set_allows_transit(allows_transit);
    request.mutable_update_network()->add_paths("allows_transit");
    return format_outcome(run_request(request));
  }
};

TEST_F(TransitAdmissionTest, LimitsOnlyNetworksWithTransit) {
  EXPECT_EQ(create_other_tunnels(20), 20);
  ASSERT_EQ(set_transit(true), "ok");
  EXPECT_EQ(create_tunnels(6, {.rate = {10 * mbit, 100}}), 6);
  replace_scheduler();
  EXPECT_EQ(create_tunnels(6, {.rate = {10 * mbit, 100}}), 4);
  EXPECT_THAT(
      format_outcome(run_request(make_update_commitment({"acme", "t20"}, {11 * mbit, 100}))),
      HasSubstr("the transit capacity that front-end group 'default' has free"));
  EXPECT_EQ(create_other_tunnels(20), 20);
}

TEST_F(TransitAdmissionTest, TurningTransitOnRequiresCapacityForExistingCommitments) {
  ASSERT_EQ(create_tunnels(11, {.rate = {10 * mbit, 100}}), 11);
  EXPECT_THAT(set_transit(true), testing::StartsWith("transit: "));
  EXPECT_FALSE(state.networks.find_record(1)->allows_transit());
  ASSERT_TRUE(run_request(make_delete_tunnel({"acme", "t0"})));
  EXPECT_EQ(set_transit(true), "ok");
  EXPECT_EQ(create_tunnels(1), 0);
  EXPECT_EQ(set_transit(false), "ok");
  EXPECT_EQ(create_tunnels(1), 1);
}

TEST_F(TransitAdmissionTest, CountsTheSharedCommitment) {
  ASSERT_TRUE(run_request(make_share_commitment(101 * mbit)));
  EXPECT_THAT(set_transit(true),
              HasSubstr("transit: the tenant's shared commitment would not fit"));
  ASSERT_TRUE(run_request(make_share_commitment(90 * mbit)));
  EXPECT_EQ(set_transit(true), "ok");
  EXPECT_EQ(create_tunnels(11), 10);
  EXPECT_THAT(format_outcome(run_request(make_share_commitment(91 * mbit))),
              HasSubstr("transit capacity"));
}

}  // namespace
}  // namespace ipsecgw
