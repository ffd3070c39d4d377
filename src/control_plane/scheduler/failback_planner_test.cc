#include "control_plane/scheduler/failback_planner.h"

#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/load_harness.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The sites "a", "b" and "c" have two nodes each, with 200 tunnels on each node.
class FailbackPlannerTest : public testing::Test, public LoadHarness {
 protected:
  void SetUp() override {
    for (const char* site : {"a", "b", "c"}) add_site_nodes(site, 2);
    ASSERT_EQ(create_tunnels(1200, {.rate = {1000, 1}}), 1200);
  }

  void add_site_nodes(const std::string& site, int node_count) {
    add_nodes(node_count, {.failure_domain = site});
    sites_.resize(owners.size(), site);
  }

  void fail_sites_a_and_b() {
    for (const OwnerId& owner : std::span(owners).first(4)) control_plane.fail_node(owner);
    run_traffic(5s);
    move_count = 0;
  }

  [[nodiscard]] std::map<std::string, int> count_tunnels_by_site() const {
    std::map<std::string, int> counts;
    for (const auto& [name, count] : count_tunnels_by_node()) {
      counts[sites_.at(std::stoi(name.substr(1)))] += count;
    }
    return counts;
  }

  std::vector<std::string> sites_;  // By node number.
};

TEST_F(FailbackPlannerTest, TunnelsSpreadAgainAfterHoldDownAlsoUnderANewScheduler) {
  fail_sites_a_and_b();
  control_plane.elect_scheduler(1);
  run_traffic(1min);
  for (const char* site : {"a", "b"}) add_site_nodes(site, 2);

  run_traffic(FailbackPlanner::hold_down_time - 2s);
  EXPECT_THAT(count_tunnels_by_site(), ElementsAre(Pair("c", 1200)));

  run_traffic(1min);
  EXPECT_THAT(count_tunnels_by_site(), ElementsAre(Pair("a", 400), Pair("b", 400), Pair("c", 400)));
  EXPECT_EQ(move_count, 800);
  EXPECT_THAT(list_violations(), IsEmpty());
}

// As after a restore, no record says in which domain each tunnel was.
TEST_F(FailbackPlannerTest, TunnelsOfUnknownNodesSpreadOverDomainsThatJoinLater) {
  for (std::size_t index = 0; index < owners.size(); ++index) {
    control_plane.put_record(&ClusterState::expected_nodes, fmt::format("n{}", index), {});
    control_plane.fail_node(owners[index]);
    control_plane.remove_node(owners[index]);
  }
  control_plane.elect_scheduler(1);
  run_traffic(5s);
  add_site_nodes("c", 2);
  run_traffic(5s);
  ASSERT_THAT(count_tunnels_by_site(), ElementsAre(Pair("c", 1200)));
  move_count = 0;

  for (const char* site : {"a", "b"}) add_site_nodes(site, 2);
  run_traffic(1min);

  EXPECT_THAT(count_tunnels_by_site(), ElementsAre(Pair("a", 400), Pair("b", 400), Pair("c", 400)));
  EXPECT_EQ(move_count, 800);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(FailbackPlannerTest, UnfinishedMovesLimitFurtherOnes) {
  fail_sites_a_and_b();
  for (const char* site : {"a", "b"}) add_site_nodes(site, 2);
  control_plane.set_shards_paused(true);

  run_traffic(1min);

  EXPECT_EQ(count_tunnels_by_site().at("c"), 1200 - FailbackPlanner::max_batch_size);
}

TEST_F(FailbackPlannerTest, PartlyRepairedSiteGetsOnlyTheShareOfItsNodes) {
  for (const OwnerId& owner : std::span(owners).first(2)) control_plane.fail_node(owner);
  run_traffic(5s);
  add_site_nodes("a", 1);

  run_traffic(1min);

  EXPECT_NEAR(count_tunnels_by_site().at("a"), 240, 2);
}

TEST_F(FailbackPlannerTest, TunnelThatTheOperatorHasMovedStays) {
  ASSERT_EQ(format_outcome(run_request(make_move_tunnel({"acme", "t0"}, "n0"))), "ok");
  run_traffic(1s);
  fail_sites_a_and_b();
  ASSERT_EQ(format_outcome(run_request(make_move_tunnel({"acme", "t0"}, ""))), "ok");
  const std::string expected_node = get_node_name(get_assignment({"acme", "t0"}).worker());
  for (const char* site : {"a", "b"}) add_site_nodes(site, 4);

  run_traffic(1min);

  EXPECT_EQ(get_node_name(get_assignment({"acme", "t0"}).worker()), expected_node);
}

}  // namespace
}  // namespace ipsecgw
