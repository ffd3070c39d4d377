#include "control_plane/scheduler/capacity_report.h"

#include <gtest/gtest.h>

#include <random>

#include "control_plane/placement/placement_policy.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Nodes in separate failure domains. A worker carries 8.2 Gbit/s of 1,414-byte packets, and a link
// 3.5875 Gbit/s.
class LinkedPool {
 public:
  static constexpr std::uint64_t packet_size = 1414;
  static constexpr double link_rate = 3.5875e9;

  LinkedPool(std::uint64_t node_count, int worker_count, double link_bits_per_second = 5e9) {
    for (std::uint64_t number = 1; number <= node_count; ++number) {
      proto::NodeDescriptor node;
      node.set_name(std::to_string(number));
      node.set_failure_domain(node.name());
      for (int index = 0; index < worker_count; ++index) node.add_workers();
      node.mutable_cost_model()->set_cpu_share(1);
      node.mutable_cost_model()->set_link_bits_per_second(link_bits_per_second);
      node.mutable_cost_model()->add_costs()->set_nanoseconds_per_byte(0.4F);
      pool.add_node({number, 0}, node);
    }
  }

  static Rate make_rate(std::uint64_t bits) { return {bits, (bits - 1) / (8 * packet_size) + 1}; }

  bool admit_tunnel(std::uint64_t bits_per_second) {
    TunnelReservation tunnel{.rate = make_rate(bits_per_second)};
    const auto worker = policy_.select_worker(
        tunnel, [](const PoolNode& /*node*/) { return true; }, CapacityCheck::enforce);
    if (!worker) return false;
    tunnel.worker = *worker;
    tunnel.domain = pool.find_node(worker->owner)->domain;
    const auto fallback = policy_.find_fallback(tunnel, CapacityCheck::enforce);
    if (!fallback) return false;
    tunnel.fallback = *fallback;
    pool.add_reservation(tunnel);
    return true;
  }

  [[nodiscard]] proto::CapacityBudget get_budget() const {
    proto::CapacityQuery query;
    query.set_packet_size(packet_size);
    return make_capacity_report(pool, query).pool();
  }

  NodePool pool{PoolOptions{}};

 private:
  PlacementPolicy policy_{pool, /*seed=*/1};
};

TEST(SharedLinkTest, MoreWorkersDoNotLowerTheLargestTunnel) {
  for (const int worker_count : {1, 2, 8, 64}) {
    LinkedPool nodes(4, worker_count);
    EXPECT_EQ(nodes.get_budget().largest_tunnel_rate(), 3'580'000'000) << worker_count;
    EXPECT_EQ(nodes.get_budget().free_rate(), 10'700'000'000) << worker_count;
    EXPECT_FALSE(nodes.admit_tunnel(3'590'000'000));
    EXPECT_TRUE(nodes.admit_tunnel(3'580'000'000));
  }
}

TEST(SharedLinkTest, WorkerLimitsATunnelOnAFastLink) {
  EXPECT_EQ(LinkedPool(4, 8, 100e9).get_budget().largest_tunnel_rate(), 8'190'000'000);
}

TEST(SharedLinkTest, NoLinkIsOverfilledByAdmissionOrByTheLossOfANode) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 engine(seed);
    LinkedPool nodes(4, 8);
    while (const std::uint64_t largest_rate = nodes.get_budget().largest_tunnel_rate()) {
      ASSERT_FALSE(nodes.admit_tunnel(largest_rate + largest_rate / 100 + 1)) << seed;
      ASSERT_TRUE(nodes.admit_tunnel(std::min(largest_rate, 1 + engine() % 1'000'000'000))) << seed;
    }
    EXPECT_GT(nodes.get_budget().utilization(), 0.6) << seed;
    for (const PoolNode& node : nodes.pool.get_nodes()) {
      EXPECT_EQ(node.deficit, Rate{});
      for (const PoolNode& lost_node : nodes.pool.get_nodes()) {
        Rate total;
        for (const WorkerReservation& worker : node.workers)
          total += worker.get_assigned() + worker.get_standby(lost_node.domain);
        EXPECT_LE(total.bits_per_second, LinkedPool::link_rate) << seed;
      }
    }
  }
}

TEST(SharedLinkTest, OverfilledLinkIsADeficitUntilATunnelLeaves) {
  LinkedPool nodes(2, 2);
  const OwnerId owner{1, 0};
  const Rate rate = LinkedPool::make_rate(2'000'000'000);
  nodes.pool.add_reservation({.rate = rate, .worker = {owner, 0}});
  nodes.pool.add_reservation({.rate = rate, .worker = {owner, 1}});
  EXPECT_NEAR(static_cast<double>(nodes.pool.find_node(owner)->deficit.bits_per_second),
              4e9 - LinkedPool::link_rate, 1e5);
  EXPECT_FALSE(nodes.pool.find_worker({owner, 0})->carries_assigned({}));
  EXPECT_EQ(nodes.get_budget().free_rate(), 0);
  EXPECT_GE(nodes.get_budget().utilization(), 1);

  nodes.pool.remove_reservation({.rate = rate, .worker = {owner, 0}});
  EXPECT_EQ(nodes.pool.find_node(owner)->deficit, Rate{});
}

TEST(SharedLinkTest, MeasuredLoadOfAllWorkersCountsTowardTheLink) {
  LinkedPool nodes(1, 4);
  const OwnerId owner{1, 0};
  const WorkerReservation& worker = *nodes.pool.find_worker({owner, 0});
  proto::NodeLoad summary;
  *summary.mutable_owner() = to_proto(owner);
  for (WorkerIndex index = 0; index < 4; ++index) {
    summary.add_workers()->set_utilization(0.5);
    summary.mutable_workers(index)->set_link_utilization(0.25);
    nodes.pool.add_load({owner, index}, worker.get_load_capacity() / 2);
  }
  nodes.pool.measure_link_load(summary);
  EXPECT_NEAR(worker.get_own_load_utilization(), 0.5, 1e-9);
  EXPECT_NEAR(worker.get_load_utilization(), 1, 1e-9);
  EXPECT_NEAR(worker.get_excess_load(0.75) / worker.get_load_capacity(), 0.5, 1e-9);
}

TEST(CapacityReportTest, PoolThatRefusesSmallTunnelsHasNothingToSell) {
  for (const int worker_count : {1, 4}) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      SCOPED_TRACE(testing::Message() << "worker_count=" << worker_count << " seed=" << seed);
      std::mt19937_64 engine(seed);
      LinkedPool nodes(8, worker_count, 100e9);
      const proto::CapacityBudget empty = nodes.get_budget();
      while (nodes.admit_tunnel(1 + engine() % (empty.largest_tunnel_rate() / 2))) continue;
      const std::uint64_t small_rate = empty.largest_tunnel_rate() / 100;
      const std::uint64_t free_rate = nodes.get_budget().free_rate();
      std::uint64_t sold_rate = 0;
      while (nodes.admit_tunnel(small_rate)) sold_rate += small_rate;

      EXPECT_GE(free_rate, sold_rate / 100 * 99);
      EXPECT_LT(nodes.get_budget().free_rate(), empty.free_rate() / 50);
      EXPECT_GT(nodes.get_budget().utilization(), 0.97);
    }
  }
}

TEST(CapacityReportTest, PoolWithoutNodesHasNothingToSell) {
  const proto::CapacityBudget budget = LinkedPool(0, 1).get_budget();
  EXPECT_EQ(budget.free_rate(), 0);
  EXPECT_EQ(budget.largest_tunnel_rate(), 0);
  EXPECT_EQ(budget.utilization(), 1);
}

}  // namespace
}  // namespace ipsecgw
