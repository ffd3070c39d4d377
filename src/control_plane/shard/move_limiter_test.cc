#include "control_plane/shard/move_limiter.h"

#include <gtest/gtest.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// Each tunnel needs one recovery, which lasts until the next multiple of 10 ms.
class MoveLimiterTest : public testing::Test {
 protected:
  static constexpr TunnelIndex tunnel_count = 20'000;

  MoveLimiterTest() {
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      unrecovered_tunnels_.insert(index);
      queue_.add_ready(index);
    }
    timer_.start_periodic(10ms, [this] { permits_.clear(); });
  }

  TimePoint reconcile_tunnel(TunnelIndex index) {
    ++step_count_;
    if (!unrecovered_tunnels_.contains(index)) return no_deadline;
    if (MoveLimiter::Permit permit = limiter_.acquire_recovery_permit(index, /*priority=*/index)) {
      permits_.push_back(std::move(permit));
      unrecovered_tunnels_.erase(index);
    }
    return no_deadline;
  }

  VirtualEventLoop loop_;
  WorkQueue queue_{loop_, [](TunnelIndex /*index*/) { return std::string_view(); },
                   [this](TunnelIndex index) { return reconcile_tunnel(index); }, [] {}};
  MoveLimiter limiter_{loop_, queue_};
  std::vector<MoveLimiter::Permit> permits_;
  std::set<TunnelIndex> unrecovered_tunnels_;
  std::size_t step_count_ = 0;
  Timer timer_{loop_};
};

TEST_F(MoveLimiterTest, RecoveriesThatEndTogetherDoNotWakeEveryWaitingTunnel) {
  ASSERT_TRUE(loop_.run_until([this] { return unrecovered_tunnels_.empty(); }, 1s));
  EXPECT_LE(step_count_, 2 * tunnel_count);
}

TEST_F(MoveLimiterTest, TunnelsThatNoLongerNeedAPermitDoNotBlockTheOthers) {
  loop_.run_for(1ms);
  unrecovered_tunnels_.erase(unrecovered_tunnels_.upper_bound(1000), unrecovered_tunnels_.end());
  ASSERT_FALSE(unrecovered_tunnels_.empty());
  EXPECT_TRUE(loop_.run_until([this] { return unrecovered_tunnels_.empty(); }, 2s));
}

}  // namespace
}  // namespace ipsecgw
