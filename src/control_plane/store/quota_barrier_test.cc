#include "control_plane/store/quota_barrier.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Charges requests as costTxn() in etcd's quota.go does.
struct QuotaMember final : EtcdConnection {
  [[nodiscard]] bool has_cost(const proto::etcd::TxnRequest& request) const {
    return std::ranges::any_of(request.success(), [this](const auto& operation) {
      return operation.has_put() || (charges_nested_puts && has_cost(operation.txn()));
    });
  }

  void call_txn(std::size_t /*index*/, const proto::etcd::TxnRequest& request,
                Callback<proto::etcd::TxnResponse> callback) override {
    if (!is_reachable) return callback(make_error(ErrorCode::unavailable, "Deadline Exceeded"));
    if (!has_alarm || !has_cost(request)) return callback(proto::etcd::TxnResponse());
    callback(make_error(ErrorCode::unavailable, "etcdserver: mvcc: database space exceeded"));
  }
  void call_range(std::size_t /*index*/, const proto::etcd::RangeRequest& /*request*/,
                  Callback<proto::etcd::RangeResponse> /*callback*/) override {}
  void call_status(std::size_t /*index*/,
                   Callback<proto::etcd::StatusResponse> /*callback*/) override {}
  void start_watch(std::size_t /*index*/, const proto::etcd::WatchRequest& /*request*/,
                   Callback<proto::etcd::WatchResponse> /*callback*/) override {}
  void cancel_watch() override {}

  std::optional<QuotaState> read_quota_state() {
    std::optional<QuotaState> result;
    call_quota_barrier(*this, 0, [&](const Expected<QuotaState>& state) {
      if (state) result = *state;
    });
    return result;
  }

  bool is_reachable = true;
  bool has_alarm = false;
  bool charges_nested_puts = false;
};

TEST(QuotaBarrierTest, ReportsWhichPutsEtcdRefuses) {
  QuotaMember member;
  EXPECT_EQ(member.read_quota_state(), QuotaState::available);
  member.has_alarm = true;
  EXPECT_EQ(member.read_quota_state(), QuotaState::exceeded);
  member.charges_nested_puts = true;
  EXPECT_EQ(member.read_quota_state(), QuotaState::exceeded_for_nested_puts);
  member.is_reachable = false;
  EXPECT_EQ(member.read_quota_state(), std::nullopt);
}

}  // namespace
}  // namespace ipsecgw
