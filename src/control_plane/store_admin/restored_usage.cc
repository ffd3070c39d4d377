#include "control_plane/store_admin/restored_usage.h"

#include "control_plane/store/traffic_records.h"
#include "control_plane/store/usage_records.h"
#include "shared/capacity/tunnel_traffic.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using CountersByName = std::map<QualifiedName, proto::UsageCounters>;

// The usage in the open accounts of one chunk.
struct OpenUsage {
  UsageKey key;  // Of the record that would close them.
  std::map<std::pair<QualifiedName, std::uint64_t>, proto::UsageRow> rows;  // By name and uid.
};

OpenUsage read_open_usage(const ClusterState& state, std::uint32_t chunk_key) {
  OpenUsage usage{.key = {0, chunk_key, 1}};
  for (const auto* table : {&state.usage_baselines, &state.usage_changes}) {
    const proto::UsageAccountsRecord* record = table->find_record(chunk_key);
    if (record == nullptr) continue;
    usage.key = {record->unix_hour(), chunk_key, record->closed_hour_count() + 1};
    for (const proto::UsageAccount& account : record->accounts()) {
      if (const auto totals = find_account_totals(state, account)) {
        usage.rows[{get_row_name(account.baseline()), account.tunnel_uid()}] =
            make_usage_row(account, *totals);
      }
    }
  }
  return usage;
}

proto::UsageRecord make_closed_record(const OpenUsage& usage) {
  proto::UsageRecord record;
  for (const auto& [key, row] : usage.rows) {
    if (has_packets(row.counters())) append_usage_row(record, row);
  }
  return record;
}

std::uint64_t count_packets(const proto::TunnelTraffic& totals) {
  return totals.inbound_packets() + totals.outbound_packets();
}

proto::TunnelTraffic subtract_traffic(proto::TunnelTraffic totals,
                                      const proto::TunnelTraffic& base) {
  const auto subtract = [](std::uint64_t left, std::uint64_t right) {
    return left - std::min(left, right);
  };
  totals.set_inbound_packets(subtract(totals.inbound_packets(), base.inbound_packets()));
  totals.set_inbound_bytes(subtract(totals.inbound_bytes(), base.inbound_bytes()));
  totals.set_outbound_packets(subtract(totals.outbound_packets(), base.outbound_packets()));
  totals.set_outbound_bytes(subtract(totals.outbound_bytes(), base.outbound_bytes()));
  for (proto::DropCount& drop : *totals.mutable_drops()) {
    for (const proto::DropCount& other : base.drops()) {
      if (other.reason() != drop.reason()) continue;
      drop.set_packet_count(subtract(drop.packet_count(), other.packet_count()));
    }
  }
  return totals;
}

// Adds to saved what the store has counted since it imported the totals of base.
void add_own_totals(const ClusterState& stored, const proto::TrafficRecord& base,
                    proto::TrafficRecord& saved) {
  std::map<std::uint64_t, const proto::TunnelTraffic*> base_by_uid;
  for (const auto& totals : base.tunnels()) base_by_uid[totals.tunnel_uid()] = &totals;
  for (proto::TunnelTraffic& totals : *saved.mutable_tunnels()) {
    const auto entry =
        base_by_uid.try_emplace(totals.tunnel_uid(), &proto::TunnelTraffic::default_instance())
            .first;
    const auto& current = get_traffic_totals(stored, totals.tunnel_index(), totals.tunnel_uid());
    add_traffic(totals, subtract_traffic(current, *entry->second));
    totals.set_unix_milliseconds(std::max(totals.unix_milliseconds(), current.unix_milliseconds()));
  }
}

// Returns nullopt if the store's totals are at least the backup's, for each tunnel of the backup.
std::optional<proto::TrafficRecord> merge_totals(const ClusterState& backup,
                                                 const ClusterState& stored,
                                                 const ImportedCounts& imported,
                                                 std::uint32_t chunk_key) {
  proto::TrafficRecord saved = *backup.traffic.find_record(chunk_key);
  const proto::TrafficRecord* current = stored.traffic.find_record(chunk_key);
  if (current == nullptr) return saved;
  if (imported.is_known()) add_own_totals(stored, imported.get_totals(chunk_key), saved);
  std::map<TunnelIndex, const proto::TunnelTraffic*> totals_by_index;
  for (const proto::TunnelTraffic& totals : saved.tunnels()) {
    const TunnelIndex index = totals.tunnel_index();
    const proto::TunnelTraffic& other = get_traffic_totals(stored, index, totals.tunnel_uid());
    if (find_tunnel(backup, index, totals.tunnel_uid()) != nullptr &&
        (other.tunnel_index() != index || count_packets(other) < count_packets(totals))) {
      totals_by_index[index] = &totals;
    }
  }
  if (totals_by_index.empty()) return std::nullopt;
  for (const proto::TunnelTraffic& totals : current->tunnels()) {
    totals_by_index.try_emplace(totals.tunnel_index(), &totals);
  }
  proto::TrafficRecord merged;
  // Nodes send their last reports again, and either record may include them.
  std::map<OwnerId, proto::TrafficCursor> cursors;
  for (const proto::TrafficRecord* record : {current, &std::as_const(saved)}) {
    for (const proto::TrafficCursor& cursor : record->cursors()) {
      proto::TrafficCursor& latest = cursors[to_owner_id(cursor.owner())];
      if (cursor.report_number() >= latest.report_number()) latest = cursor;
    }
  }
  for (const auto& [owner, cursor] : cursors) *merged.add_cursors() = cursor;
  for (const auto& [index, totals] : totals_by_index) *merged.add_tunnels() = *totals;
  return merged;
}

UnixHour get_first_restored_hour(const ClusterState& backup, const ClusterState& stored) {
  return std::max(get_first_retained_hour(backup), get_first_retained_hour(stored));
}

// A discard marker counts only in the first hour that has records. Without the backup's marker, the
// hours between the store's last and the backup's first would read as hours without traffic.
std::vector<Transaction> plan_discarded_hours(const ClusterState& backup,
                                              const ClusterState& stored) {
  std::vector<Transaction> transactions;
  if (get_first_retained_hour(backup) <= get_first_retained_hour(stored)) return transactions;
  const UsageKey marker_key{get_first_retained_hour(backup) - 1, discard_marker_chunk_key};
  stored.usage.add_put(transactions.emplace_back(), marker_key, {});
  for (const auto& [key, entry] : stored.usage.get_entries()) {
    if (key >= marker_key) break;
    stored.usage.add_delete(transactions.emplace_back(), key);
  }
  return transactions;
}

// The closed records of one chunk, except those that are equal in the backup and the store.
struct ChunkDifference {
  std::vector<UsageKey> saved_keys;
  std::vector<UsageKey> stored_keys;
  std::uint32_t last_sequence_number = 0;  // Of all the chunk's records in the store.
};

std::map<std::uint32_t, ChunkDifference> compare_usage(const ClusterState& backup,
                                                       const ClusterState& stored) {
  std::map<std::uint32_t, ChunkDifference> differences;
  for (const auto& [chunk_key, entry] : backup.traffic.get_entries()) {
    differences.try_emplace(chunk_key);
  }
  const auto has_record = [](const ClusterState& state, const UsageKey& key, const auto& entry) {
    const proto::UsageRecord* record = state.usage.find_record(key);
    return record != nullptr && record->rows() == entry.record.rows();
  };
  for (const auto& [key, entry] : backup.usage.get_entries()) {
    if (!has_record(stored, key, entry)) differences[key.chunk_key].saved_keys.push_back(key);
  }
  for (const auto& [key, entry] : stored.usage.get_entries()) {
    ChunkDifference& difference = differences[key.chunk_key];
    if (!has_record(backup, key, entry)) difference.stored_keys.push_back(key);
    difference.last_sequence_number =
        std::max(difference.last_sequence_number, key.sequence_number);
  }
  return differences;
}

// Subtracts from the backup's usage of one chunk what the store has, and adds the rest as closed
// records. Two open accounts are the same usage if their uids are equal. A closed row has no uid,
// so it matches by hour and name.
class ChunkPlanner {
 public:
  ChunkPlanner(const ClusterState& backup, const ClusterState& stored,
               const ImportedCounts& imported, std::uint32_t chunk_key, ChunkDifference difference,
               std::vector<Transaction>& transactions)
      : backup_(backup),
        stored_(stored),
        imported_(imported),
        chunk_key_(chunk_key),
        difference_(std::move(difference)),
        transactions_(transactions),
        missing_open_usage_(read_open_usage(backup, chunk_key)),
        unmatched_open_usage_(read_open_usage(stored, chunk_key)) {}

  void add_missing_usage() {
    if (imported_.is_known()) return add_whole_records();
    if (missing_open_usage_.key.unix_hour == unmatched_open_usage_.key.unix_hour) {
      for (auto& [key, row] : missing_open_usage_.rows) {
        subtract_common_counts(*row.mutable_counters(),
                               *unmatched_open_usage_.rows[key].mutable_counters());
      }
    }
    for (const UsageKey& key : difference_.saved_keys) add_missing_rows(key);
    CountersByName& closed_usage = load_unmatched_closed_usage(missing_open_usage_.key.unix_hour);
    for (auto& [key, row] : missing_open_usage_.rows) {
      subtract_common_counts(*row.mutable_counters(), closed_usage[key.first]);
    }
    if (const auto record = make_closed_record(missing_open_usage_); !record.rows().empty()) {
      add_record(missing_open_usage_.key, record);
    }
  }

  // The store's open accounts are differences of its totals, so they close in the same transaction.
  // It also makes the scheduler's next sequence number exceed those of the added records.
  void update_totals() {
    if (backup_.traffic.find_record(chunk_key_) == nullptr) return;
    const OpenUsage open_usage = read_open_usage(stored_, chunk_key_);
    const std::optional<proto::TrafficRecord> totals =
        merge_totals(backup_, stored_, imported_, chunk_key_);
    if (!totals && difference_.last_sequence_number < open_usage.key.sequence_number) return;
    Transaction& transaction = transactions_.emplace_back();
    if (totals) stored_.traffic.add_put(transaction, chunk_key_, *totals);
    if (imported_.is_known()) {
      imported_.put_totals(transaction, chunk_key_, *backup_.traffic.find_record(chunk_key_));
    }
    if (const auto record = make_closed_record(open_usage);
        !record.rows().empty() &&
        open_usage.key.unix_hour >= get_first_restored_hour(backup_, stored_)) {
      stored_.usage.add_put(transaction, allocate_key(open_usage.key), record);
    }
    proto::UsageAccountsRecord accounts;
    accounts.set_unix_hour(std::max(open_usage.key.unix_hour, missing_open_usage_.key.unix_hour));
    accounts.set_closed_hour_count(
        std::max(difference_.last_sequence_number, open_usage.key.sequence_number - 1));
    stored_.usage_baselines.add_put(transaction, chunk_key_, accounts);
    stored_.usage_changes.add_delete(transaction, chunk_key_);
  }

 private:
  // Each record of the store is its own, a copy of one of the backup, or the open usage of an
  // earlier backup, which this one includes.
  void add_whole_records() {
    std::multiset<std::pair<UnixHour, std::string_view>> unmatched_records;
    const std::optional<UsageKey> open_key = imported_.find_open_usage_key(chunk_key_);
    const proto::UsageRecord* previous = nullptr;
    for (const UsageKey& key : difference_.stored_keys) {
      const proto::UsageRecord* record = stored_.usage.find_record(key);
      if (key == open_key) {
        previous = record;
      } else {
        unmatched_records.emplace(key.unix_hour, record->rows());
      }
    }
    for (const UsageKey& key : difference_.saved_keys) {
      const proto::UsageRecord& saved = *backup_.usage.find_record(key);
      if (!unmatched_records.extract({key.unix_hour, saved.rows()})) add_record(key, saved);
    }
    const UnixHour hour = missing_open_usage_.key.unix_hour;
    const proto::UsageRecord record = make_closed_record(missing_open_usage_);
    Transaction transaction;
    if (open_key && previous != nullptr) {
      if (open_key->unix_hour == hour && previous->rows() == record.rows()) return;
      stored_.usage.add_delete(transaction, *open_key);
    }
    std::optional<UsageKey> new_key;
    if (!record.rows().empty() && hour >= get_first_restored_hour(backup_, stored_)) {
      new_key = allocate_key(missing_open_usage_.key);
      stored_.usage.add_put(transaction, *new_key, record);
    }
    if (previous != nullptr) deleted_key_ = open_key;
    imported_.put_open_usage_key(transaction, chunk_key_, new_key);
    transactions_.push_back(std::move(transaction));
  }

  void add_missing_rows(const UsageKey& key) {
    const proto::UsageRecord& saved = *backup_.usage.find_record(key);
    CountersByName& closed_usage = load_unmatched_closed_usage(key.unix_hour);
    const bool is_open = key.unix_hour == unmatched_open_usage_.key.unix_hour;
    if (closed_usage.empty() && !is_open) return add_record(key, saved);
    auto& open_rows = unmatched_open_usage_.rows;
    proto::UsageRecord missing;
    for (int index = 0; index < saved.row_offsets_size(); ++index) {
      proto::UsageRow row = read_usage_row(saved, index);
      const QualifiedName name = get_row_name(row);
      for (auto other = open_rows.lower_bound({name, 0});
           is_open && other != open_rows.end() && other->first.first == name; ++other) {
        subtract_common_counts(*row.mutable_counters(), *other->second.mutable_counters());
      }
      subtract_common_counts(*row.mutable_counters(), closed_usage[name]);
      if (has_packets(row.counters())) append_usage_row(missing, row);
    }
    if (!missing.rows().empty()) add_record(key, missing);
  }

  CountersByName& load_unmatched_closed_usage(UnixHour hour) {
    const auto [usage, is_new] = unmatched_closed_usage_.try_emplace(hour);
    if (!is_new) return usage->second;
    const std::vector<UsageKey>& keys = difference_.stored_keys;
    for (auto key = std::lower_bound(keys.begin(), keys.end(), UsageKey{hour});
         key != keys.end() && key->unix_hour == hour; ++key) {
      const proto::UsageRecord& record = *stored_.usage.find_record(*key);
      for (int index = 0; index < record.row_offsets_size(); ++index) {
        const proto::UsageRow row = read_usage_row(record, index);
        add_counters(usage->second[get_row_name(row)], row.counters());
      }
    }
    return usage->second;
  }

  void add_record(const UsageKey& key, const proto::UsageRecord& record) {
    if (key.unix_hour < get_first_restored_hour(backup_, stored_)) return;
    stored_.usage.add_put(transactions_.emplace_back(), allocate_key(key), record);
  }

  // Returns key with the first unused sequence number from its own on.
  UsageKey allocate_key(UsageKey key) {
    while ((stored_.usage.find_record(key) != nullptr && key != deleted_key_) ||
           !added_keys_.insert(key).second) {
      ++key.sequence_number;
    }
    difference_.last_sequence_number =
        std::max(difference_.last_sequence_number, key.sequence_number);
    return key;
  }

  const ClusterState& backup_;
  const ClusterState& stored_;
  const ImportedCounts& imported_;
  std::uint32_t chunk_key_;
  ChunkDifference difference_;
  std::vector<Transaction>& transactions_;
  OpenUsage missing_open_usage_;                               // Of the backup.
  OpenUsage unmatched_open_usage_;                             // Of the store.
  std::map<UnixHour, CountersByName> unmatched_closed_usage_;  // Of the store.
  std::set<UsageKey> added_keys_;
  std::optional<UsageKey> deleted_key_;
};

}  // namespace

std::vector<Transaction> plan_usage(const ClusterState& backup, const ClusterState& stored,
                                    const ImportedCounts& imported) {
  std::vector<Transaction> transactions = plan_discarded_hours(backup, stored);
  for (auto& [chunk_key, difference] : compare_usage(backup, stored)) {
    ChunkPlanner planner(backup, stored, imported, chunk_key, std::move(difference), transactions);
    planner.add_missing_usage();
    planner.update_totals();  // Last, because the rows that it closes lose their uids.
  }
  for (const auto& [key, entry] : backup.usage_baselines.get_entries()) {
    const proto::UsageAccountsRecord* range = stored.usage_baselines.find_record(key);
    if (key >= first_hour_range_key &&
        (range == nullptr || range->unix_hour() < entry.record.unix_hour())) {
      stored.usage_baselines.add_put(transactions.emplace_back(), key, entry.record);
    }
  }
  return transactions;
}

}  // namespace ipsecgw
