#include "control_plane/restore/store_replacement.h"

#include "control_plane/store/cluster_record.h"
#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/tunnel_order.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr auto kept_table_names = std::to_array<std::string_view>(
    {"cluster", "expected_frontends", "expected_nodes", "retired_vnis"});

void add_range_deletion(etcd::TxnRequest& request, const KeyRange& range) {
  etcd::DeleteRangeRequest& deletion = *request.add_success()->mutable_delete_range();
  deletion.set_key(range.first_key);
  deletion.set_range_end(range.end_key);
}

// Each request writes the cluster record. The first thereby fences every running controller, and
// each requires the previous write, so a restore mixes with no other one and with no rotation.
class GenerationWriter {
 public:
  GenerationWriter(StoreClient& client, const Endpoint& endpoint, const StoreSnapshot& stored,
                   proto::ClusterRecord cluster)
      : client_(client),
        endpoint_(endpoint),
        cluster_(std::move(cluster)),
        revision_(stored.cluster_revision) {
    SecureRandom random;
    cluster_.set_generation(generate_cluster_generation(cluster_.generation(),
                                                        std::chrono::system_clock::now(), random));
  }

  // After the last request, controllers start.
  Expected<void> commit_request(etcd::TxnRequest request, bool is_last) {
    cluster_.set_is_restoring(!is_last);
    add_put_operation(request, cluster_record_key, encode_cluster_record(cluster_));
    add_revision_comparison(request, cluster_record_key, revision_);
    const auto response = client_.call_method(endpoint_, etcd_methods::txn, request);
    if (response && !response->succeeded() && !has_written_) {
      return make_error(ErrorCode::aborted,
                        "the store has changed meanwhile; run the restore again");
    }
    if (!response || !response->succeeded()) {
      return make_error(ErrorCode::unavailable, "the restore has not finished, so run it again: {}",
                        response ? "the store has changed meanwhile" : response.error().message);
    }
    has_written_ = true;
    revision_ = response->header().revision();
    return {};
  }

 private:
  StoreClient& client_;
  Endpoint endpoint_;
  proto::ClusterRecord cluster_;
  Revision revision_;
  bool has_written_ = false;
};

void add_entry(std::vector<etcd::KeyValue>& entries, const std::string& key,
               const std::string& value) {
  entries.emplace_back().set_key(key);
  entries.back().set_value(value);
}

// Returns the records that a restore adds to those of backup.
std::vector<etcd::KeyValue> list_added_entries(const OpenedBackup& backup,
                                               const proto::AuditEntry& audit_entry) {
  std::vector<etcd::KeyValue> entries;
  // A member that is cut off may forward a network that was created after the backup.
  const auto [reservation_key, reservation] = encode_unknown_vnis_record();
  add_entry(entries, reservation_key, reservation);
  const auto& audit_log = backup.audit_tail->audit_log;
  const auto get_last_key = [](const auto& map) { return map.empty() ? 0 : map.rbegin()->first; };
  const std::uint32_t last_key =
      std::max(get_last_key(audit_log.get_entries()), get_last_key(audit_log.get_damaged_keys()));
  proto::AuditRecord record;
  *record.add_entries() = audit_entry;
  const std::string audit_key = audit_log.get_condition(last_key + 1).key;
  add_entry(entries, audit_key, encode_record(audit_key, record));
  return entries;
}

}  // namespace

Expected<void> replace_store(StoreClient& client, const Endpoint& endpoint,
                             const StoreSnapshot& stored, const OpenedBackup& backup,
                             const proto::AuditEntry& audit_entry,
                             const std::optional<proto::StoreGeneration>& store_generation) {
  etcd::TxnRequest deletion;
  for (const KeyRange& range : list_ranges_except(kept_table_names)) {
    add_range_deletion(deletion, range);
  }
  const KeyRange tenants = get_prefix_range(stored.state.tenants.get_prefix());
  add_revision_comparison(deletion, tenants.first_key, stored.state.get_revision() + 1);
  deletion.mutable_compare(0)->set_result(etcd::Compare::LESS);
  deletion.mutable_compare(0)->set_range_end(tenants.end_key);

  if (store_generation) {
    add_put_operation(deletion, store_generation_key, encode_store_generation(*store_generation));
  }

  GenerationWriter writer(client, endpoint, stored, backup.keys.cluster);
  RETURN_IF_ERROR(writer.commit_request(std::move(deletion), /*is_last=*/false));
  const auto write_entries = [&](const std::vector<etcd::KeyValue>& entries) -> Expected<void> {
    for (etcd::TxnRequest& request : plan_puts_by_age(entries)) {
      RETURN_IF_ERROR(writer.commit_request(std::move(request), /*is_last=*/false));
    }
    return {};
  };
  RETURN_IF_ERROR(backup.stream.visit_chunks([&](const proto::Backup& chunk) {
    std::vector<etcd::KeyValue> entries;
    for (const proto::Backup::Record& record : chunk.records()) {
      add_entry(entries, record.key(), record.value());
    }
    return write_entries(entries);
  }));
  RETURN_IF_ERROR(write_entries(list_added_entries(backup, audit_entry)));
  return writer.commit_request({}, /*is_last=*/true);
}

Expected<void> replace_cluster_record(StoreClient& client, const Endpoint& endpoint,
                                      const StoreSnapshot& stored, const RestoreKeys& keys) {
  proto::ClusterRecord cluster = keys.cluster;
  cluster.set_has_discarded_sessions(true);
  etcd::TxnRequest request;
  for (const std::string_view table_name : generation_table_names) {
    // A lockout names its user or endpoint by uid, and depends on no SA or process.
    if (table_name == "password_throttles" || table_name == "sessions") continue;
    add_range_deletion(request, get_prefix_range(get_table_prefix(table_name)));
  }
  return GenerationWriter(client, endpoint, stored, cluster)
      .commit_request(std::move(request), /*is_last=*/true);
}

}  // namespace ipsecgw
