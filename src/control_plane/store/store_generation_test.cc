#include "control_plane/store/store_generation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

constexpr std::uint64_t first_cluster_id = 7;

struct GenerationMember {
  std::uint64_t cluster_id = first_cluster_id;
  std::string generation_value;
  Duration delay = 1ms;
};

struct GenerationMembers final : EtcdConnection {
  GenerationMembers(EventLoop& loop, const std::array<GenerationMember, 3>& members)
      : loop(loop), members(members) {}

  template <typename Response>
  void send_response(std::size_t index, Callback<Response> callback, Response response = {}) {
    response.mutable_header()->set_cluster_id(members.at(index).cluster_id);
    loop.post_delayed_task(members.at(index).delay, [=] { callback(response); });
  }

  void call_range(std::size_t index, const proto::etcd::RangeRequest& /*request*/,
                  Callback<proto::etcd::RangeResponse> callback) override {
    proto::etcd::RangeResponse response;
    response.add_kvs()->set_value(members.at(index).generation_value);
    send_response(index, callback, response);
  }
  void call_txn(std::size_t index, const proto::etcd::TxnRequest& /*request*/,
                Callback<proto::etcd::TxnResponse> callback) override {
    send_response(index, callback);
  }
  void call_status(std::size_t index, Callback<proto::etcd::StatusResponse> callback) override {
    send_response(index, callback);
  }
  void start_watch(std::size_t index, const proto::etcd::WatchRequest& /*request*/,
                   Callback<proto::etcd::WatchResponse> callback) override {
    send_response(index, callback);
  }
  void cancel_watch() override {}

  EventLoop& loop;
  const std::array<GenerationMember, 3>& members;
};

class StoreGenerationTest : public testing::Test {
 protected:
  void start_connection(std::uint32_t min_number) {
    connection_ = filter_generations(loop_, std::make_unique<GenerationMembers>(loop_, members_),
                                     members_.size(), min_number);
  }

  void repair_from_first_member(Duration delay, std::uint64_t store_id = first_cluster_id) {
    proto::StoreGeneration generation;
    generation.set_store_id(store_id);
    generation.set_number(1);
    members_[0] = {first_cluster_id + 1, encode_store_generation(generation), delay};
  }

  void report_repair() {
    proto::GenerationReport report;
    report.set_store_id(first_cluster_id);
    report.set_store_generation(1);
    report.set_etcd_cluster_id(first_cluster_id + 1);
    connection_->get_filter().record_report(report);
  }

  // Of a range, a transaction and a watch.
  int count_accepted_calls(std::size_t index) {
    int count = 0;
    const auto record_outcome = [&](const auto& response) { count += response.has_value(); };
    connection_->call_range(index, {}, record_outcome);
    loop_.run_for(1s);
    connection_->call_txn(index, {}, record_outcome);
    connection_->start_watch(index, {}, record_outcome);
    loop_.run_for(1s);
    return count;
  }

  VirtualEventLoop loop_;
  std::array<GenerationMember, 3> members_;
  std::unique_ptr<FilteredConnection> connection_;
};

TEST_F(StoreGenerationTest, StoreThatWasNeverRepairedNeedsNoSetting) {
  start_connection(0);
  EXPECT_EQ(count_accepted_calls(1), 3);
}

TEST_F(StoreGenerationTest, PinnedClientRefusesLostMembersHoweverSlowTheRepairedOneIs) {
  repair_from_first_member(1h);
  start_connection(1);
  EXPECT_EQ(count_accepted_calls(1), 0);
}

TEST_F(StoreGenerationTest, NewClientRefusesLostMembersIfTheRepairedOneAnswers) {
  repair_from_first_member(400ms);
  start_connection(0);
  EXPECT_EQ(count_accepted_calls(1), 0);
  EXPECT_EQ(count_accepted_calls(0), 3);
}

TEST_F(StoreGenerationTest, RunningClientLeavesLostMembersAtAnyAnswerOfTheRepairedOne) {
  start_connection(0);
  loop_.run_for(1s);
  repair_from_first_member(1ms);

  connection_->call_status(0, [](const auto& status) { EXPECT_FALSE(status); });
  loop_.run_for(10ms);

  EXPECT_EQ(count_accepted_calls(1), 0);
  EXPECT_EQ(count_accepted_calls(0), 3);
}

TEST_F(StoreGenerationTest, UnpinnedClientRefusesLostMembersOnceAPeerReportsTheRepair) {
  repair_from_first_member(1h);
  start_connection(0);
  report_repair();
  EXPECT_EQ(count_accepted_calls(1), 0);
  EXPECT_FALSE(connection_->has_every_member_answered());
  EXPECT_EQ(connection_->get_filter().make_report(first_cluster_id).store_generation(), 1);
}

TEST_F(StoreGenerationTest, RepairIsForgottenOnceEveryMemberAnswersWithoutIt) {
  repair_from_first_member(1ms);
  start_connection(0);
  report_repair();
  ASSERT_EQ(count_accepted_calls(1), 0);

  members_[0] = {};
  loop_.run_for(1s);

  EXPECT_EQ(count_accepted_calls(1), 3);
}

TEST_F(StoreGenerationTest, RunningClientFindsTheRepairedMember) {
  start_connection(0);
  loop_.run_for(1s);
  repair_from_first_member(1ms);
  loop_.run_for(generation_validity);
  EXPECT_EQ(count_accepted_calls(1), 0);
}

TEST_F(StoreGenerationTest, SilentMemberDelaysNoResponseOfARunningClient) {
  members_[0].delay = 1h;
  start_connection(0);
  loop_.run_for(1s);
  int count = 0;
  for (int call_count = 1; call_count <= 1000; ++call_count) {
    connection_->call_txn(1, {}, [&](const auto& response) { count += response.has_value(); });
    loop_.run_for(7ms);
    ASSERT_EQ(count, call_count);
  }
}

TEST_F(StoreGenerationTest, CancelledWatchDropsItsHeldResponses) {
  members_[0].delay = 1h;
  start_connection(0);
  connection_->start_watch(1, {}, [](const auto& /*response*/) { ADD_FAILURE(); });
  loop_.run_for(10ms);
  connection_->cancel_watch();
  EXPECT_EQ(count_accepted_calls(1), 3);
}

TEST_F(StoreGenerationTest, AnotherStoreSupersedesNothing) {
  repair_from_first_member(1ms, /*store_id=*/99);
  start_connection(0);
  EXPECT_EQ(count_accepted_calls(1), 3);
}

}  // namespace
}  // namespace ipsecgw
