#include "control_plane/controller/lease_manager.h"

#include <gtest/gtest.h>

#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

constexpr std::size_t lease_count = shard_count + 1;

struct LeaseHolder final : LeaseManager::Listener {
  LeaseHolder(EventLoop& loop, MemoryStore& store, MemoryNetwork& network, std::uint64_t seed)
      : controller(loop, store, network, seed),
        manager(controller.context, {.controller_count = 3, .failure_timeout = 300ms}, *this) {
    controller.transport->set_message_handler(
        std::bind_front(&LeaseManager::handle_message, &manager));
  }

  void handle_lease_acquired(std::uint32_t lease_index, const Lease& lease) override {
    EXPECT_TRUE(leases.emplace(lease_index, lease).second) << "lease_index=" << lease_index;
  }
  void handle_lease_lost(std::uint32_t lease_index) override {
    EXPECT_EQ(leases.erase(lease_index), 1U) << "lease_index=" << lease_index;
  }

  TestController controller;
  LeaseManager manager;
  std::map<std::uint32_t, Lease> leases;
};

class LeaseManagerTest : public testing::Test {
 protected:
  LeaseManagerTest() {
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
    holders_.at(seed).controller.store.set_call_policy([=] {
      return is_reachable ? Behavior{} : Behavior{.is_request_lost = true, .timeout = 1500ms};
    });
  }

  [[nodiscard]] std::size_t count_leases(std::uint64_t seed) const {
    return holders_.at(seed).leases.size();
  }
  [[nodiscard]] Revision get_revision() const { return store_.get_snapshot().revision; }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  std::map<std::uint64_t, LeaseHolder> holders_;
};

TEST_F(LeaseManagerTest, DividesAllLeasesAndKeepsThem) {
  EXPECT_EQ(count_leases(0) + count_leases(1) + count_leases(2), lease_count);
  for (const auto& [seed, holder] : holders_) EXPECT_GT(holder.leases.size(), lease_count / 5);
  const Revision revision = get_revision();

  loop_.run_for(20s);

  EXPECT_EQ(get_revision(), revision);
}

TEST_F(LeaseManagerTest, TakesOverFromCrashedControllerAndFencesItsWrites) {
  const auto old_leases = holders_.at(0).leases;
  holders_.erase(0);

  loop_.run_for(450ms);

  EXPECT_EQ(count_leases(1) + count_leases(2), lease_count);
  for (const auto& [index, lease] : old_leases) {
    EXPECT_FALSE(store_.apply_transaction(lease.create_transaction())) << "index=" << index;
  }
}

TEST_F(LeaseManagerTest, LastSurvivorTakesAllLeasesAndSharesThemWithReplacement) {
  holders_.erase(0);
  holders_.erase(1);
  loop_.run_for(1500ms);
  EXPECT_EQ(count_leases(2), lease_count);

  start_controller(3);
  loop_.run_for(1500ms);

  EXPECT_GT(count_leases(3), lease_count / 3);
  EXPECT_EQ(count_leases(2) + count_leases(3), lease_count);
}

TEST_F(LeaseManagerTest, OneBrokenLinkMovesNoLease) {
  const Revision revision = get_revision();
  cut_links([](const auto& sender, const auto& recipient) {
    return sender != "controller-2" && recipient != "controller-2";
  });

  loop_.run_for(20s);

  EXPECT_EQ(get_revision(), revision);
}

TEST_F(LeaseManagerTest, ControllerThatCannotReceiveLosesItsLeases) {
  cut_links(
      [](const auto& /*sender*/, const auto& recipient) { return recipient == "controller-0"; });
  loop_.run_for(1s);
  const Revision revision = get_revision();

  loop_.run_for(8s);

  EXPECT_EQ(count_leases(1) + count_leases(2), lease_count);
  EXPECT_EQ(get_revision(), revision);
}

TEST_F(LeaseManagerTest, RepeatedShortSilencesStopMovingLeasesButACrashStillDoes) {
  const auto run_silences = [this](int silence_count) {
    for (int index = 0; index < silence_count; ++index) {
      cut_links([](const auto& sender, const auto&) { return sender == "controller-0"; });
      loop_.run_for(400ms);
      cut_links([](const auto&...) { return false; });
      loop_.run_for(5s);
    }
  };
  run_silences(2);
  const Revision revision = get_revision();

  run_silences(10);

  EXPECT_EQ(get_revision(), revision);
  EXPECT_GT(count_leases(0), 0U);
  holders_.erase(0);
  loop_.run_for(1050ms);
  EXPECT_EQ(count_leases(1) + count_leases(2), lease_count);
}

TEST_F(LeaseManagerTest, ControllerWithoutStoreLosesItsLeases) {
  set_store_reachable(0, false);

  loop_.run_for(2s);

  EXPECT_EQ(count_leases(1) + count_leases(2), lease_count);
}

TEST_F(LeaseManagerTest, StoreOutageMovesNoLease) {
  const Revision revision = get_revision();

  for (const bool is_reachable : {false, true}) {
    for (const auto& [seed, holder] : holders_) set_store_reachable(seed, is_reachable);
    loop_.run_for(10s);
  }

  EXPECT_EQ(get_revision(), revision);
}

}  // namespace
}  // namespace ipsecgw
