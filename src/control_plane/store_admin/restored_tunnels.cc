#include "control_plane/store_admin/restored_tunnels.h"

#include "control_plane/store_admin/tunnel_order.h"

namespace ipsecgw {
namespace {

std::string_view get_index_text(std::string_view key) { return key.substr(key.rfind('/') + 1); }

std::string get_staging_key(std::string_view tunnel_key) {
  return get_table_prefix("staged_tunnels").append(get_index_text(tunnel_key));
}

const proto::TunnelRecord* find_intact_tunnel(const ClusterState& state, std::string_view key) {
  TunnelIndex index = 0;
  return parse_key(get_index_text(key), index) ? find_intact_record(state.tunnels, index) : nullptr;
}

}  // namespace

RestoredTunnels::RestoredTunnels(RecordValues& stored_values,
                                 std::span<const StoredKey> stored_keys) {
  const std::string prefix = get_table_prefix("tunnels");
  const std::string staging_prefix = get_staging_key(prefix);
  for (const auto& [key, create_revision] : stored_keys) {
    if (key.starts_with(prefix)) stored_ranks_.emplace(key, stored_ranks_.size());
    if (!key.starts_with(staging_prefix)) continue;
    auto record = stored_values.extract(key);
    record.key() = prefix + std::string(get_index_text(key));
    staged_keys_.insert(record.key());
    stored_values.insert(std::move(record));
  }
}

std::vector<Transaction> RestoredTunnels::plan_removal(const RecordSet& restored) const {
  std::vector<Transaction> transactions;
  for (const std::string& key : staged_keys_) {
    if (restored.values.contains(key)) continue;
    transactions.emplace_back().writes.push_back({get_staging_key(key), std::nullopt});
  }
  return transactions;
}

std::vector<Transaction> RestoredTunnels::plan_writes(const proto::Backup& backup,
                                                      const RecordSet& stored,
                                                      const RecordSet& restored) const {
  std::vector<std::string> keys;
  for (const proto::Backup::Record& record : backup.records()) {
    if (record.key().starts_with(stored.state.tunnels.get_prefix()) &&
        restored.values.contains(record.key())) {
      keys.push_back(record.key());
    }
  }
  const std::set<std::string> recreated_keys =
      list_recreated_keys(keys, stored.state, restored.state);
  std::vector<Transaction> transactions;
  TunnelRanker ranker;
  std::map<std::size_t, std::vector<Transaction>> transactions_by_rank;
  for (const std::string& key : keys) {
    const std::string& value = restored.values.at(key);
    auto& ranked_transactions = transactions_by_rank[ranker.assign_rank(key, value)];
    const auto current = stored.values.find(key);
    if (recreated_keys.contains(key)) {
      transactions.emplace_back().writes = {{key, std::nullopt},
                                            {get_staging_key(key), current->second}};
    }
    if (recreated_keys.contains(key) || staged_keys_.contains(key)) {
      ranked_transactions.emplace_back().writes = {{key, value},
                                                   {get_staging_key(key), std::nullopt}};
    } else if (current == stored.values.end() || current->second != value) {
      ranked_transactions.emplace_back().writes = {{key, value}};
    }
  }
  for (auto& [rank, ranked_transactions] : transactions_by_rank) {
    if (rank > 0) transactions.emplace_back();
    std::ranges::move(ranked_transactions, std::back_inserter(transactions));
  }
  return transactions;
}

// A backup of release 0.3.0 is sorted by key. So a group stays as it is if its order in the store
// contradicts that of keys.
std::set<std::string> RestoredTunnels::list_recreated_keys(const std::vector<std::string>& keys,
                                                           const ClusterState& stored,
                                                           const ClusterState& restored) const {
  struct Group {
    bool has_created_tunnel = false;
    std::vector<std::size_t> stored_ranks;
    std::set<std::string> recreated_keys;
  };
  std::map<TunnelGroup, Group> groups;
  for (const std::string& key : keys) {
    const proto::TunnelRecord* tunnel = find_intact_tunnel(restored, key);
    if (tunnel == nullptr) continue;
    Group& group = groups[get_tunnel_group(*tunnel)];
    const proto::TunnelRecord* current = find_intact_tunnel(stored, key);
    const auto rank = stored_ranks_.find(key);
    if (rank == stored_ranks_.end() || (current != nullptr && current->uid() != tunnel->uid())) {
      group.has_created_tunnel = true;
    } else {
      group.stored_ranks.push_back(rank->second);
    }
    if (group.has_created_tunnel && rank != stored_ranks_.end()) group.recreated_keys.insert(key);
  }
  std::set<std::string> recreated_keys;
  for (auto& [name, group] : groups) {
    if (std::ranges::is_sorted(group.stored_ranks)) recreated_keys.merge(group.recreated_keys);
  }
  return recreated_keys;
}

}  // namespace ipsecgw
