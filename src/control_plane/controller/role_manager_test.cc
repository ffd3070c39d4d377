#include "control_plane/controller/role_manager.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/rpc/controller_rank.h"

namespace ipsecgw {
namespace {

constexpr std::size_t role_count = shard_count + 1;

struct RoleHolder final : RoleManager::Listener {
  RoleHolder(EventLoop& loop, MemoryStore& store, MemoryNetwork& network, std::uint64_t seed)
      : controller(loop, store, network, seed),
        manager(controller.context,
                {.controller_count = 3,
                 .failure_timeout = 300ms,
                 .dedicated_scheduler_tunnel_count = 10},
                *this) {
    controller.transport->set_message_handler(
        std::bind_front(&RoleManager::handle_message, &manager));
  }

  void start_shard(ShardIndex index) override {
    EXPECT_TRUE(shards.insert(index).second) << "index=" << index;
    ++start_count;
  }
  void stop_shard(ShardIndex index) override { EXPECT_EQ(shards.erase(index), 1U); }
  [[nodiscard]] bool is_shard_busy(ShardIndex /*index*/) const override { return is_busy; }
  void start_scheduler(const Lease& lease) override {
    EXPECT_FALSE(std::exchange(scheduler_lease, lease));
    ++start_count;
  }
  void stop_scheduler() override { EXPECT_TRUE(std::exchange(scheduler_lease, std::nullopt)); }
  void set_scheduler_standby(bool value) override { is_scheduler_standby = value; }
  void set_peers(const std::set<IncarnationId>& /*peers*/) override {}

  TestController controller;
  RoleManager manager;
  std::set<ShardIndex> shards;
  std::optional<Lease> scheduler_lease;
  bool is_scheduler_standby = false;
  std::size_t start_count = 0;
  bool is_busy = false;
};

class RoleManagerTest : public testing::Test {
 protected:
  RoleManagerTest() {
    for (std::uint64_t seed = 0; seed < 3; ++seed) start_controller(seed);
    loop_.run_for(500ms);
  }

  void start_controller(std::uint64_t seed) {
    holders_.try_emplace(seed, loop_, store_, network_, seed);
  }

  // is_lost takes the names of the sender and the recipient.
  void cut_links(const std::function<bool(const std::string&, const std::string&)>& is_lost) {
    network_.set_delivery_policy([=](const Member& sender, const Member& recipient, const auto&) {
      return std::vector<Duration>(is_lost(sender.name, recipient.name) ? 0 : 1, 1ms);
    });
  }

  void set_store_reachable(std::uint64_t seed, bool is_reachable) {
    using Behavior = MemoryStoreClient::CallBehavior;
    holders_.at(seed).controller.store.set_watch_stalled(!is_reachable);
    holders_.at(seed).controller.store.set_call_policy([=] {
      return is_reachable ? Behavior{} : Behavior{.is_request_lost = true, .timeout = 1500ms};
    });
  }

  void set_tunnel_count(TunnelIndex count) {
    Transaction transaction;
    const auto& tunnels = holders_.begin()->second.controller.state.tunnels;
    for (TunnelIndex index = 1; index <= 10; ++index) {
      index <= count ? tunnels.add_put(transaction, index, {})
                     : tunnels.add_delete(transaction, index);
    }
    ASSERT_TRUE(store_.apply_transaction(transaction));
    loop_.run_for(2s);
  }

  void stop_store() {
    for (const auto& [seed, holder] : holders_) set_store_reachable(seed, false);
    loop_.run_for(2s);
  }

  // It hears every controller that is not isolated, and all of them hear it.
  void start_frontend() {
    frontend_timer_.start_periodic(75ms, [this] {
      std::pair<std::uint32_t, IncarnationId> highest;
      for (const auto& [seed, holder] : holders_) {
        const ControllerMonitor& monitor = holder.manager.get_monitor();
        if (monitor.is_isolated()) continue;
        highest = std::max(highest, {monitor.get_rank(),
                                     holder.controller.transport->get_local_member().incarnation});
      }
      proto::ControlMessage message;
      proto::SteeringSubscription& subscription = *message.mutable_steering_subscription();
      subscription.set_is_periodic(true);
      subscription.set_highest_rank(highest.first);
      *subscription.mutable_highest_controller() = to_proto(highest.second);
      for (auto& [seed, holder] : holders_) holder.manager.handle_message({}, message);
    });
  }

  [[nodiscard]] std::size_t count_shards(std::uint64_t seed) const {
    return holders_.at(seed).shards.size();
  }
  [[nodiscard]] std::size_t count_roles(std::uint64_t seed) const {
    return count_shards(seed) + (holders_.at(seed).scheduler_lease ? 1 : 0);
  }
  [[nodiscard]] std::size_t count_starts() const {
    std::size_t start_count = 0;
    for (const auto& [seed, holder] : holders_) start_count += holder.start_count;
    return start_count;
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  std::map<std::uint64_t, RoleHolder> holders_;
  Timer frontend_timer_{loop_};
};

TEST_F(RoleManagerTest, RankShowsWhetherAControllerReachesTheStoreAndMostControllers) {
  const ControllerMonitor& monitor = holders_.at(0).manager.get_monitor();
  EXPECT_EQ(monitor.get_rank(), store_rank + majority_rank + 3);

  holders_.erase(2);
  stop_store();
  EXPECT_EQ(monitor.get_rank(), majority_rank + 2);

  holders_.erase(1);
  loop_.run_for(1s);
  EXPECT_EQ(monitor.get_rank(), 1U);
}

TEST_F(RoleManagerTest, StandbyIsTheControllerThatReplacesTheScheduler) {
  loop_.run_for(2s);
  std::erase_if(holders_,
                [](const auto& entry) { return entry.second.scheduler_lease.has_value(); });
  std::vector<std::uint64_t> standbys;
  for (const auto& [seed, holder] : holders_) {
    if (holder.is_scheduler_standby) standbys.push_back(seed);
  }
  ASSERT_EQ(standbys.size(), 1);

  loop_.run_for(2s);

  EXPECT_TRUE(holders_.at(standbys[0]).scheduler_lease.has_value());
  for (const auto& [seed, holder] : holders_)
    EXPECT_TRUE(seed == standbys[0] || holder.is_scheduler_standby);
}

TEST_F(RoleManagerTest, DividesAllRolesAndKeepsThem) {
  EXPECT_EQ(count_roles(0) + count_roles(1) + count_roles(2), role_count);
  for (const auto& [seed, holder] : holders_) EXPECT_GT(holder.shards.size(), role_count / 5);
  const std::size_t start_count = count_starts();

  loop_.run_for(20s);

  EXPECT_EQ(count_starts(), start_count);
}

TEST_F(RoleManagerTest, SchedulerOfALargeClusterRunsShardsOnlyBesideOneOtherController) {
  std::uint64_t scheduler = 0;
  while (!holders_.at(scheduler).scheduler_lease) ++scheduler;

  for (const auto& [tunnel_count, is_dedicated] :
       {std::pair(9U, false), {10, true}, {5, true}, {4, false}, {10, true}}) {
    set_tunnel_count(tunnel_count);
    EXPECT_EQ(count_shards(scheduler) == 0, is_dedicated) << "tunnel_count=" << tunnel_count;
    EXPECT_EQ(count_roles(0) + count_roles(1) + count_roles(2), role_count);
  }
  holders_.erase((scheduler + 1) % 3);
  loop_.run_for(450ms);

  EXPECT_GT(count_shards(scheduler), shard_count / 8);
  EXPECT_EQ(count_shards(scheduler) + count_shards((scheduler + 2) % 3), shard_count);
}

TEST_F(RoleManagerTest, TakeoverOfTheSchedulerAmongSixControllersMovesNoShard) {
  for (std::uint64_t seed = 3; seed < 6; ++seed) start_controller(seed);
  set_tunnel_count(10);
  loop_.run_for(2s);
  for (const auto& [seed, holder] : holders_) {
    EXPECT_EQ(holder.shards.empty(), holder.scheduler_lease || holder.is_scheduler_standby) << seed;
  }
  std::erase_if(holders_,
                [](const auto& entry) { return entry.second.scheduler_lease.has_value(); });
  const std::size_t start_count = count_starts();

  loop_.run_for(5s);

  EXPECT_EQ(count_starts(), start_count + 1);
}

TEST_F(RoleManagerTest, HandoverOfABusyShardWaitsForOneSecond) {
  for (auto& [seed, holder] : holders_) holder.is_busy = true;
  start_controller(3);
  loop_.run_for(1800ms);
  EXPECT_EQ(count_shards(3), 0);
  EXPECT_TRUE(holders_.at(0).controller.state.shard_holders.is_in_service(
      holders_.at(3).controller.transport->get_local_member().incarnation));

  loop_.run_for(500ms);

  EXPECT_GT(count_shards(3), shard_count / 8);
}

TEST_F(RoleManagerTest, TakesOverFromCrashedSchedulerAndFencesItsWrites) {
  const auto crashed = std::ranges::find_if(
      holders_, [](const auto& entry) { return entry.second.scheduler_lease.has_value(); });
  const Lease old_lease = *crashed->second.scheduler_lease;
  holders_.erase(crashed);

  loop_.run_for(450ms);

  EXPECT_EQ(count_roles(holders_.begin()->first) + count_roles(holders_.rbegin()->first),
            role_count);
  EXPECT_FALSE(store_.apply_transaction(old_lease.create_transaction()));
  const ClusterState& state = holders_.begin()->second.controller.state;
  loop_.run_for(100ms);
  EXPECT_EQ(state.controller_roster.find_record("")->controllers_size(), 2);
}

TEST_F(RoleManagerTest, LastSurvivorTakesAllRolesAndSharesThemWithReplacement) {
  holders_.erase(0);
  holders_.erase(1);
  loop_.run_for(1500ms);
  EXPECT_EQ(count_roles(2), role_count);

  start_controller(3);
  loop_.run_for(1500ms);

  EXPECT_GT(count_roles(3), role_count / 3);
  EXPECT_EQ(count_roles(2) + count_roles(3), role_count);
}

TEST_F(RoleManagerTest, OneBrokenLinkMovesNoRole) {
  const std::size_t start_count = count_starts();
  cut_links([](const auto& sender, const auto& recipient) {
    return sender != "controller-2" && recipient != "controller-2";
  });

  loop_.run_for(20s);

  EXPECT_EQ(count_starts(), start_count);
}

TEST_F(RoleManagerTest, ControllerThatCannotReceiveLosesItsRoles) {
  start_frontend();
  cut_links(
      [](const auto& /*sender*/, const auto& recipient) { return recipient == "controller-0"; });
  loop_.run_for(1s);
  const std::size_t start_count = count_starts();

  loop_.run_for(8s);

  EXPECT_EQ(count_roles(0), 0U);
  EXPECT_EQ(count_roles(1) + count_roles(2), role_count);
  EXPECT_EQ(count_starts(), start_count);
}

TEST_F(RoleManagerTest, RepeatedShortSilencesStopMovingRolesButACrashStillDoes) {
  const auto run_silences = [this](int silence_count) {
    for (int index = 0; index < silence_count; ++index) {
      cut_links([](const auto& sender, const auto&) { return sender == "controller-0"; });
      loop_.run_for(400ms);
      cut_links([](const auto&...) { return false; });
      loop_.run_for(5s);
    }
  };
  run_silences(2);
  const std::size_t start_count = count_starts();

  run_silences(10);

  EXPECT_EQ(count_starts(), start_count);
  EXPECT_GT(count_roles(0), 0U);
  holders_.erase(0);
  loop_.run_for(1050ms);
  EXPECT_EQ(count_roles(1) + count_roles(2), role_count);
}

TEST_F(RoleManagerTest, ControllerWithAStaleMirrorLosesItsRoles) {
  set_store_reachable(0, false);
  store_.apply_transaction({.writes = {{"unknown key", "value"}}});

  loop_.run_for(2500ms);

  EXPECT_EQ(count_shards(0), 0U);
  EXPECT_EQ(count_roles(1) + count_roles(2), role_count);
}

TEST_F(RoleManagerTest, StoreOutageMovesNoRole) {
  const std::size_t start_count = count_starts();

  for (const bool is_reachable : {false, true}) {
    for (const auto& [seed, holder] : holders_) set_store_reachable(seed, is_reachable);
    loop_.run_for(10s);
  }

  EXPECT_EQ(count_starts(), start_count);
}

TEST_F(RoleManagerTest, SurvivorsTakeOverShardsWithoutTheStore) {
  start_frontend();
  stop_store();
  holders_.erase(0);
  loop_.run_for(450ms);
  EXPECT_EQ(count_shards(1) + count_shards(2), shard_count);

  holders_.erase(1);
  loop_.run_for(1350ms);
  EXPECT_EQ(count_shards(2), shard_count);
}

TEST_F(RoleManagerTest, ControllerThatReachesNothingTakesNoShard) {
  stop_store();
  const std::size_t own_count = count_shards(0);
  holders_.erase(1);
  holders_.erase(2);
  loop_.run_for(10s);
  EXPECT_EQ(count_shards(0), own_count);
}

TEST_F(RoleManagerTest, OneSideOfAPartitionServesWhileAFrontendHearsBoth) {
  start_frontend();
  stop_store();
  holders_.erase(2);
  cut_links([](const auto& sender, const auto& recipient) { return sender != recipient; });
  loop_.run_for(2s);
  const std::uint64_t winner = count_shards(0) != 0 ? 0 : 1;
  EXPECT_EQ(count_shards(winner), shard_count);
  EXPECT_EQ(count_shards(1 - winner), 0U);

  holders_.erase(winner);
  loop_.run_for(450ms);
  EXPECT_EQ(count_shards(1 - winner), shard_count);
}

TEST_F(RoleManagerTest, ControllersThatAllHoldEveryShardDivideThemOnceTheyConnect) {
  cut_links([](const auto& sender, const auto& recipient) { return sender != recipient; });
  loop_.run_for(2s);
  for (const auto& [seed, holder] : holders_) ASSERT_EQ(count_shards(seed), shard_count);

  cut_links([](const auto&...) { return false; });
  loop_.run_for(200ms);
  EXPECT_EQ(count_shards(0) + count_shards(1) + count_shards(2), shard_count);
  loop_.run_for(2s);
  for (const auto& [seed, holder] : holders_) EXPECT_GT(count_shards(seed), shard_count / 5);
}

}  // namespace
}  // namespace ipsecgw
