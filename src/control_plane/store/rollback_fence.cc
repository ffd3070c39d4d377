#include "control_plane/store/rollback_fence.h"

#include <algorithm>

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/cluster_state.h"
#include "control_plane/store/transaction_batch.h"
#include "control_plane/store/unknown_vnis.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

void require_cluster_record(etcd::TxnRequest& request, const std::string& value) {
  etcd::Compare& comparison = *request.add_compare();
  comparison.set_key(std::string(cluster_record_key));
  comparison.set_target(etcd::Compare::VALUE);
  comparison.set_value(value);
}

}  // namespace

void RollbackFence::record_update(const StoreUpdate& update, bool is_snapshot) {
  static const std::string client_prefix = get_table_prefix("clients");
  for (const StoreEvent& event : update.events) {
    if (!event.value) {
      if (event.key == last_client_write_.key) last_client_write_ = {};
    } else if (event.key == cluster_record_key) {
      cluster_record_ = *event.value;
    } else if (event.mod_revision > last_client_write_.revision &&
               event.mod_revision <= update.revision && event.key.starts_with(client_prefix)) {
      last_client_write_ = {event.mod_revision, event.key, *event.value};
      is_write_from_snapshot_ = is_snapshot;
    }
  }
}

std::uint64_t RollbackFence::get_cluster_generation() const {
  const auto cluster = decode_cluster_record(cluster_record_);
  return cluster ? cluster->generation() : 0;
}

void RollbackFence::require_history(etcd::TxnRequest& request) const {
  if (!cluster_record_.empty()) require_cluster_record(request, cluster_record_);
  if (last_client_write_.key.empty()) return;
  add_comparison(request, last_client_write_.key, etcd::Compare::GREATER,
                 last_client_write_.revision - 1);
}

etcd::TxnRequest RollbackFence::plan_new_generation(const std::string& stored_value,
                                                    bool is_loss_proven,
                                                    std::uint64_t latest_generation,
                                                    RandomSource& random) const {
  const auto recorded_cluster = decode_cluster_record(cluster_record_);
  auto cluster = decode_cluster_record(stored_value);
  etcd::TxnRequest request;
  if (!cluster || !recorded_cluster || cluster->generation() != recorded_cluster->generation() ||
      (!is_loss_proven && last_client_write_.key.empty())) {
    return request;
  }
  require_cluster_record(request, stored_value);
  if (!is_loss_proven) {
    add_comparison(request, last_client_write_.key, etcd::Compare::LESS,
                   last_client_write_.revision);
  }
  // A store in QuotaState::exceeded accepts only nested puts.
  etcd::TxnRequest& writes = *request.add_success()->mutable_txn();
  for (const std::string_view table_name : generation_table_names) {
    if (table_name == "sessions") continue;
    etcd::DeleteRangeRequest& deletion = *writes.add_success()->mutable_delete_range();
    deletion.set_key(get_table_prefix(table_name));
    deletion.set_range_end(deletion.key());
    ++deletion.mutable_range_end()->back();
  }
  const auto [reservation_key, reservation] = encode_unknown_vnis_record();
  add_put(writes, reservation_key, reservation);
  cluster->set_has_discarded_sessions(true);
  cluster->set_generation(generate_cluster_generation(
      std::max(cluster->generation(), latest_generation), WallTime(), random));
  add_put(writes, std::string(cluster_record_key), encode_cluster_record(*cluster));
  return request;
}

}  // namespace ipsecgw
