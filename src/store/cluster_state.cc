#include "store/cluster_state.h"

#include <algorithm>

namespace ipsecgw {
namespace {

bool is_named(const proto::NetworkRecord& /*network*/) { return true; }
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

// Returns a record that is due at once and does not decrypt, so that its shard replaces it.
StoreEvent substitute_session_record(StoreEvent event) {
  proto::SessionRecord record;
  record.set_encrypted_state("malformed");
  record.set_deadline_unix_milliseconds(1);
  record.set_sa_set_version(event.mod_revision);  // Each earlier version took one revision.
  event.value = record_format_version + record.SerializeAsString();
  return event;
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

ClusterState::ClusterState()
    : networks("networks", make_name_indexer(networks_by_name_)),
      tunnels("tunnels", make_name_indexer(tunnels_by_name_)),
      endpoints("endpoints", make_name_indexer(endpoints_by_name_)) {
  tables_ = {&cluster,
             &leases,
             &nodes,
             &deleted_owners,
             &node_settings,
             &sealed_ledgers,
             &frontend_groups,
             &frontends,
             &gateway_authority,
             &tenants,
             &networks,
             &tunnels,
             &assignments,
             &placements,
             &sessions,
             &tunnel_events,
             &endpoints,
             &endpoint_events,
             &users,
             &scheduler_commits,
             &tokens,
             &audit_log,
             &traffic,
             &pool_load};
}

Revision ClusterState::find_revision(std::string_view store_key) const {
  for (const TableUpdater* table : tables_) {
    if (store_key.starts_with(table->get_prefix())) return table->find_revision(store_key);
  }
  return 0;
}

Expected<void> ClusterState::apply_update(const StoreUpdate& update) {
  for (const StoreEvent& event : update.events) {
    for (TableUpdater* table : tables_) {
      if (!event.key.starts_with(table->get_prefix())) continue;
      Expected<void> result = table->apply_event(event);
      if (!result && table == &sessions)
        result = table->apply_event(substitute_session_record(event));
      if (!result) return result;
    }
  }
  if (update.revision != revision_ + 1) snapshot_revision_ = update.revision;
  revision_ = update.revision;
  for (TableUpdater* table : tables_) table->notify_listeners();
  return {};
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
