#include "control_plane/store/former_clusters.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "proto/store_admin.pb.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t old_cluster_id = 7;

// Every member answers in 1 ms for the old cluster. After a repair, member 0 names that as former.
struct FakeMemberConnection final : EtcdConnection {
  explicit FakeMemberConnection(EventLoop& loop) : loop(loop) {}

  template <typename Response>
  void send_response(Callback<Response> callback, Response response = {}, Duration delay = 1ms) {
    response.mutable_header()->set_cluster_id(old_cluster_id);
    loop.post_delayed_task(delay, [callback = std::move(callback), response = std::move(response)] {
      callback(response);
    });
  }

  void call_range(std::size_t member_index, const etcd::RangeRequest& /*request*/,
                  Callback<etcd::RangeResponse> callback) override {
    if (member_index != 0 || !is_repaired) return send_response(std::move(callback));
    if (std::exchange(fails_next_poll, false)) {
      return loop.post_task([callback] { callback(make_error(ErrorCode::unavailable, "reset")); });
    }
    proto::FormerClusters clusters;
    clusters.add_cluster_ids(old_cluster_id);
    etcd::RangeResponse response;
    response.add_kvs()->set_value(clusters.SerializeAsString());
    send_response(std::move(callback), std::move(response), repaired_member_delay);
  }
  void call_txn(std::size_t /*member_index*/, const etcd::TxnRequest& /*request*/,
                Callback<etcd::TxnResponse> callback) override {
    send_response(std::move(callback));
  }
  void call_status(std::size_t /*member_index*/, Callback<etcd::StatusResponse> callback) override {
    send_response(std::move(callback));
  }
  void start_watch(std::size_t /*member_index*/, const etcd::WatchRequest& /*request*/,
                   Callback<etcd::WatchResponse> callback) override {
    send_response(std::move(callback));
  }
  void cancel_watch() override {}

  EventLoop& loop;
  bool is_repaired = false;
  Duration repaired_member_delay = 20ms;
  bool fails_next_poll = true;  // The repair has restarted member 0.
};

// A loop whose clock can advance without running a task, as that of a paused process does.
struct StallingLoop final : EventLoop {
  explicit StallingLoop(EventLoop& loop) : loop(loop) {}

  [[nodiscard]] TimePoint get_time() const override { return loop.get_time() + stall_time; }
  [[nodiscard]] WallTime get_wall_time() const override { return loop.get_wall_time(); }
  void post_task(Task task) override { loop.post_task(std::move(task)); }
  void post_delayed_task(Duration delay, Task task) override {
    loop.post_delayed_task(delay, std::move(task));
  }
  void post_background_task(Task work, Task completion) override {
    loop.post_background_task(std::move(work), std::move(completion));
  }

  EventLoop& loop;
  Duration stall_time{};
};

struct FormerClustersTest : testing::Test {
  FormerClustersTest() {
    auto fake_connection = std::make_unique<FakeMemberConnection>(loop);
    members = fake_connection.get();
    connection = exclude_former_clusters(stalling_loop, std::move(fake_connection), 3);
    loop.run_for(1500ms);
  }

  void start_calls_and_stall() {
    const auto record_outcome = [this](const auto& response) {
      outcomes.push_back(response.has_value());
    };
    connection->call_range(1, {}, record_outcome);
    connection->call_txn(1, {}, record_outcome);
    connection->start_watch(1, {}, record_outcome);
    stalling_loop.stall_time += 5s;
  }

  VirtualEventLoop loop;
  StallingLoop stalling_loop{loop};
  FakeMemberConnection* members = nullptr;
  std::unique_ptr<EtcdConnection> connection;
  std::vector<bool> outcomes;
};

TEST_F(FormerClustersTest, RefusesAClusterThatWasGivenUpDuringAStall) {
  members->is_repaired = true;
  start_calls_and_stall();
  loop.run_for(1s);
  EXPECT_THAT(outcomes, ElementsAre(false, false, false));
}

TEST_F(FormerClustersTest, KnownIssueRefusesAFormerClusterWhileTheRepairedMemberIsSlow) {
  members->is_repaired = true;
  members->repaired_member_delay = 600ms;
  start_calls_and_stall();
  loop.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcomes, ElementsAre(false, false, false)),
                          "true, true, true");
}

TEST_F(FormerClustersTest, StallDelaysResponsesByOnePoll) {
  start_calls_and_stall();
  loop.run_for(2ms);
  EXPECT_THAT(outcomes, ElementsAre(true, true, true));
}

TEST_F(FormerClustersTest, CancelledWatchGetsNoDelayedResponse) {
  start_calls_and_stall();
  loop.run_for(1ms);
  ASSERT_THAT(outcomes, IsEmpty());
  connection->cancel_watch();
  loop.run_for(1s);
  EXPECT_THAT(outcomes, ElementsAre(true, true));
}

}  // namespace
}  // namespace ipsecgw
