#include "control_plane/store/quota_barrier.h"

#include "control_plane/store/transaction_batch.h"

namespace ipsecgw {
namespace {

// Returns a request that etcd accepts in state, and refuses in each later QuotaState. etcd charges
// a put to its quota before it evaluates the comparison, which never holds.
proto::etcd::TxnRequest make_quota_probe(QuotaState state) {
  if (state == QuotaState::exceeded_for_nested_puts) return make_barrier_request();
  proto::etcd::TxnRequest request;
  add_comparison(request, "absent", proto::etcd::Compare::LESS, 0);
  add_put(state == QuotaState::available ? request : *request.add_success()->mutable_txn(),
          "absent", "");
  return request;
}

void send_quota_probe(EtcdConnection& connection, std::size_t member_index, QuotaState state,
                      const EtcdConnection::Callback<QuotaState>& callback) {
  connection.call_txn(member_index, make_quota_probe(state),
                      [=, &connection](const auto& response) {
                        if (response) return callback(state);
                        if (!is_store_full_error(response.error()) ||
                            state == QuotaState::exceeded_for_nested_puts) {
                          return callback(make_unexpected(response.error()));
                        }
                        const QuotaState next_state = state == QuotaState::available
                                                          ? QuotaState::exceeded
                                                          : QuotaState::exceeded_for_nested_puts;
                        send_quota_probe(connection, member_index, next_state, callback);
                      });
}

}  // namespace

void call_quota_barrier(EtcdConnection& connection, std::size_t member_index,
                        const EtcdConnection::Callback<QuotaState>& callback) {
  send_quota_probe(connection, member_index, QuotaState::available, callback);
}

}  // namespace ipsecgw
