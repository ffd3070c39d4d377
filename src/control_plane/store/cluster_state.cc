#include "control_plane/store/cluster_state.h"

#include <algorithm>

#include "control_plane/store/damaged_records.h"
#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

bool is_named(const proto::NetworkRecord& network) { return !network.tenant().empty(); }
bool is_named(const proto::RemoteEndpointRecord& /*endpoint*/) { return true; }
bool is_named(const proto::TunnelRecord& tunnel) { return !tunnel.is_deleted(); }

auto make_name_indexer(std::map<QualifiedName, std::uint32_t>& index) {
  return [&index](std::uint32_t key, const auto* previous, const auto* current) {
    if (previous != nullptr) {
      // An earlier event of the same update may have given the name to another key.
      const auto iterator = index.find({previous->record.tenant(), previous->record.name()});
      if (iterator != index.end() && iterator->second == key) index.erase(iterator);
    }
    if (current != nullptr && is_named(current->record)) {
      index[{current->record.tenant(), current->record.name()}] = key;
    }
  };
}

}  // namespace

std::string format_key(const QualifiedName& key) { return key.tenant + '/' + key.name; }

bool parse_key(std::string_view text, QualifiedName& key) {
  const std::size_t slash_index = text.find('/');
  if (slash_index == std::string_view::npos) return false;
  key = {std::string(text.substr(0, slash_index)), std::string(text.substr(slash_index + 1))};
  return true;
}

template <typename Key, typename Record>
Table<Key, Record>::Table(std::string_view name, Listener indexer)
    : prefix_(get_table_prefix(name)), indexer_(std::move(indexer)) {}

template <typename Key, typename Record>
auto Table<Key, Record>::read_entry(const Key& key, const StoreEvent& event)
    -> Expected<std::optional<Entry>> {
  damaged_keys_.erase(key);
  if (!event.value) return std::nullopt;
  Entry entry{Record(), event.create_revision, event.mod_revision};
  const RecordStatus status = decode_record(event.key, *event.value, entry.record);
  if (status == RecordStatus::intact && is_usable_record(key, entry.record)) return entry;
  if (status == RecordStatus::later_format) {
    return make_error(ErrorCode::internal,
                      "record '{}' has a store format after {:d}; upgrade this process", event.key,
                      store_format);
  }
  if (event.key == cluster_record_key) {
    return make_error(ErrorCode::internal, "record '{}' is damaged; run `ipsecgw store restore`",
                      event.key);
  }
  log_error("store record {key} of revision {revision} is damaged, and is not used",
            quote_text(event.key), event.mod_revision);
  damaged_keys_[key] = event.mod_revision;
  entry.record.Clear();
  entry.is_damaged = true;
  if (fill_substitute(key, event.mod_revision, entry.record)) return entry;
  return std::nullopt;
}

template <typename Key, typename Record>
Expected<void> Table<Key, Record>::apply_event(const StoreEvent& event) {
  Key key{};
  if (!parse_key(std::string_view(event.key).substr(prefix_.size()), key)) {
    log_warning("ignoring the malformed store key {key}", quote_text(event.key));
    return {};
  }
  ASSIGN_OR_RETURN(std::optional<Entry> current, read_entry(key, event));
  if constexpr (is_mergeable_record<Record>) {
    if (current && unstored_keys_.contains(key)) {
      if (std::optional<Record> merged = merge_unstored(*find_record(key), &current->record)) {
        current = Entry{std::move(*merged), current->create_revision, current->mod_revision,
                        /*is_damaged=*/false, /*is_unstored=*/true};
      }
    }
  }
  replace_entry(key, std::move(current));
  return {};
}

template <typename Key, typename Record>
bool Table<Key, Record>::apply_unstored(const Key& key,
                                        const Record& record) requires is_mergeable_record<Record> {
  const Entry* previous = find_entry(key);
  std::optional<Record> merged = merge_unstored(record, find_record(key));
  if (!merged) return false;
  replace_entry(key,
                Entry{std::move(*merged), previous != nullptr ? previous->create_revision : 0,
                      get_condition(key).mod_revision, /*is_damaged=*/false, /*is_unstored=*/true});
  notify_listeners();
  return true;
}

template <typename Key, typename Record>
void Table<Key, Record>::replace_entry(const Key& key, std::optional<Entry> current) {
  if (current && current->is_unstored) {
    unstored_keys_.insert(key);
  } else {
    unstored_keys_.erase(key);
  }
  auto previous = entries_.extract(key);
  if (!current && previous.empty()) return;
  const Change& change = changes_.emplace_back(Change{key, std::move(previous)});
  if (current) {
    const Entry& entry = entries_.emplace(key, std::move(*current)).first->second;
    if constexpr (has_hash_index) hash_index_[key] = &entry;
  } else if constexpr (has_hash_index) {
    hash_index_.erase(key);
  }
  if (indexer_) indexer_(key, change.get_previous(), find_entry(key));
}

template <typename Key, typename Record>
void Table<Key, Record>::abandon_unstored(const Key& key) {
  if (unstored_keys_.erase(key) != 0) abandoned_keys_.push_back(key);
}

template <typename Key, typename Record>
void Table<Key, Record>::erase_abandoned_entries() {
  for (const Key& key : std::exchange(abandoned_keys_, {})) {
    const Entry* entry = find_entry(key);
    if (entry != nullptr && entry->is_unstored) replace_entry(key, std::nullopt);
  }
}

template <typename Key, typename Record>
void Table<Key, Record>::plan_damage_removal(std::vector<Transaction>& transactions) const {
  for (const auto& [key, revision] : damaged_keys_) {
    if (const Record* substitute = find_record(key)) {
      add_put(transactions.emplace_back(), key, *substitute);
    } else {
      add_delete(transactions.emplace_back(), key);
    }
  }
}

template bool Table<OwnerId, proto::NodeRecord>::apply_unstored(const OwnerId&,
                                                                const proto::NodeRecord&);
template bool Table<TunnelIndex, proto::PlacementRecord>::apply_unstored(
    const TunnelIndex&, const proto::PlacementRecord&);
template bool Table<TunnelIndex, proto::SessionRecord>::apply_unstored(const TunnelIndex&,
                                                                       const proto::SessionRecord&);

ClusterState::ClusterState()
    : networks("networks", make_name_indexer(networks_by_name_)),
      tunnels("tunnels",
              [this](TunnelIndex index, const auto* previous, const auto* current) {
                make_name_indexer(tunnels_by_name_)(index, previous, current);
                if (previous != nullptr) transit_prefixes_.remove_tunnel(previous->record);
                if (current != nullptr) transit_prefixes_.add_tunnel(current->record);
                if (current == nullptr ||
                    (previous != nullptr && previous->record.uid() != current->record.uid())) {
                  placements.abandon_unstored(index);
                  sessions.abandon_unstored(index);
                }
              }),
      assignments("assignments",
                  [this](TunnelIndex index, const auto* /*previous*/, const auto* current) {
                    if (current == nullptr) placements.abandon_unstored(index);
                  }),
      endpoints("endpoints", make_name_indexer(endpoints_by_name_)) {
  tables_ = {&cluster,
             &leases,
             &controller_roster,
             &nodes,
             &deleted_owners,
             &node_settings,
             &frontend_groups,
             &frontends,
             &gateway_authority,
             &tenants,
             &networks,
             &retired_vnis,
             &tunnels,
             &assignments,
             &placements,
             &sessions,
             &reconnections,
             &handshake_claims,
             &tunnel_events,
             &endpoints,
             &endpoint_events,
             &users,
             &password_throttles,
             &scheduler_commits,
             &request_batch,
             &tokens,
             &audit_log,
             &traffic,
             &pool_load,
             &free_capacity,
             &transfer_groups,
             &expected_nodes,
             &expected_frontends,
             &deleted_tunnels,
             &usage_index,
             &usage_status};
}

Revision ClusterState::find_revision(std::string_view store_key) const {
  for (const TableUpdater* table : tables_) {
    if (store_key.starts_with(table->get_prefix())) return table->find_revision(store_key);
  }
  return 0;
}

Expected<void> ClusterState::apply_update(const StoreUpdate& update) {
  // Tunnels go first, so that a new tunnel's records are not merged with those of a deleted one.
  for (const StoreEvent& event : update.events) {
    if (event.key.starts_with(tunnels.get_prefix())) RETURN_IF_ERROR(tunnels.apply_event(event));
  }
  for (const StoreEvent& event : update.events) {
    for (TableUpdater* table : tables_) {
      if (table != &tunnels && event.key.starts_with(table->get_prefix())) {
        RETURN_IF_ERROR(table->apply_event(event));
      }
    }
  }
  placements.erase_abandoned_entries();
  sessions.erase_abandoned_entries();
  if (update.revision != revision_ + 1) snapshot_revision_ = update.revision;
  revision_ = update.revision;
  for (TableUpdater* table : tables_) table->notify_listeners();
  return {};
}

std::vector<Transaction> ClusterState::plan_damage_removal() const {
  std::vector<Transaction> transactions;
  for (const TableUpdater* table : tables_) table->plan_damage_removal(transactions);
  return transactions;
}

std::size_t ClusterState::count_damaged_records() const {
  std::size_t record_count = 0;
  for (const TableUpdater* table : tables_) record_count += table->count_damaged_records();
  return record_count;
}

const proto::FrontendRecord* ClusterState::find_frontend(const IncarnationId& incarnation) const {
  const auto provisional = provisional_frontends.find(incarnation);
  return provisional != provisional_frontends.end() ? &provisional->second
                                                    : frontends.find_record(incarnation);
}

std::vector<IncarnationId> ClusterState::list_group_frontends(const std::string& group) const {
  std::vector<IncarnationId> members;
  for (const auto& [incarnation, entry] : frontends.get_entries()) {
    if (entry.record.group().name() == group && !silent_frontends.contains(incarnation)) {
      members.push_back(incarnation);
    }
  }
  for (const auto& [incarnation, record] : provisional_frontends) {
    if (record.group().name() == group && frontends.find_entry(incarnation) == nullptr) {
      members.push_back(incarnation);
    }
  }
  return members;
}

bool ClusterState::is_owner_active(const OwnerId& owner) const {
  const proto::NodeRecord* node = nodes.find_record(owner);
  return node != nullptr && node->state() == proto::OWNER_STATE_ACTIVE;
}

bool ClusterState::is_node_draining(const std::string& node_name) const {
  const proto::NodeSettingsRecord* settings = node_settings.find_record(node_name);
  return settings != nullptr && settings->is_draining();
}

}  // namespace ipsecgw
