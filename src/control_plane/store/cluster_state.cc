#include "control_plane/store/cluster_state.h"

#include <algorithm>

#include "control_plane/store/route_edits.h"
#include "control_plane/store/table_definitions.h"

namespace ipsecgw {
namespace {

bool is_named(const proto::NetworkRecord& network) { return !network.tenant().empty(); }
bool is_named(const proto::RemoteEndpointRecord& /*endpoint*/) { return true; }
bool is_named(const proto::TunnelRecord& tunnel) { return !tunnel.is_deleted(); }

template <typename Record>
void count_references(OwnerReferences& references, const Stored<Record>* previous,
                      const Stored<Record>* current) {
  if (current != nullptr) references.count_references(current->record, 1);
  if (previous != nullptr) references.count_references(previous->record, -1);
}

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

template bool Table<OwnerId, proto::NodeRecord>::apply_unstored(const OwnerId&,
                                                                const proto::NodeRecord&);
template bool Table<TunnelIndex, proto::PlacementRecord>::apply_unstored(
    const TunnelIndex&, const proto::PlacementRecord&);
template bool Table<TunnelIndex, proto::SessionRecord>::apply_unstored(const TunnelIndex&,
                                                                       const proto::SessionRecord&);

ClusterState::ClusterState()
    : networks("networks",
               [this](Vni vni, const auto* previous, const auto* current) {
                 make_name_indexer(networks_by_name_)(vni, previous, current);
                 edited_networks_.erase(vni);
               }),
      route_edits("route_edits",
                  [this](Vni vni, const auto*... /*entries*/) { edited_networks_.erase(vni); }),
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
                  [this](TunnelIndex index, const auto* previous, const auto* current) {
                    count_references(owner_references_, previous, current);
                    if (current == nullptr) placements.abandon_unstored(index);
                  }),
      placements("placements",
                 [this](TunnelIndex /*index*/, const auto*... entries) {
                   count_references(owner_references_, entries...);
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
             &route_edits,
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
             &load_history,
             &frontend_settings,
             &free_capacity,
             &transfer_groups,
             &expected_nodes,
             &expected_frontends,
             &deleted_tunnels,
             &connection_logs,
             &usage_index,
             &usage_status};
  for (TableUpdater* table : tables_) tables_by_prefix_[table->get_prefix()] = table;
}

TableUpdater* ClusterState::find_table(std::string_view store_key) const {
  const auto position = tables_by_prefix_.find(find_table_prefix(store_key));
  return position == tables_by_prefix_.end() ? nullptr : position->second;
}

Revision ClusterState::find_revision(std::string_view store_key) const {
  const TableUpdater* table = find_table(store_key);
  return table == nullptr ? 0 : table->find_revision(store_key);
}

Expected<void> ClusterState::apply_update(const StoreUpdate& update) {
  // Tunnels go first, so that a new tunnel's records are not merged with those of a deleted one.
  for (const StoreEvent& event : update.events) {
    if (event.key.starts_with(tunnels.get_prefix())) RETURN_IF_ERROR(tunnels.apply_event(event));
  }
  for (const StoreEvent& event : update.events) {
    TableUpdater* table = find_table(event.key);
    if (table != nullptr && table != &tunnels) RETURN_IF_ERROR(table->apply_event(event));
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

std::vector<StoreEvent> ClusterState::export_records(std::string_view previous_key,
                                                     std::size_t byte_count) const {
  std::vector<StoreEvent> events;
  auto byte_budget = static_cast<std::ptrdiff_t>(byte_count);
  for (const TableUpdater* table : tables_) {
    if (byte_budget > 0 &&
        (previous_key.empty() || previous_key.starts_with(table->get_prefix()))) {
      table->export_records(std::exchange(previous_key, {}), byte_budget, events);
    }
  }
  return events;
}

std::size_t ClusterState::count_damaged_records() const {
  std::size_t record_count = 0;
  for (const TableUpdater* table : tables_) record_count += table->count_damaged_records();
  return record_count;
}

const Stored<proto::NetworkRecord>* ClusterState::find_edited_network(Vni vni) const {
  const Stored<proto::NetworkRecord>* network = networks.find_entry(vni);
  const proto::RouteEditsRecord* edits = route_edits.find_record(vni);
  if (network == nullptr || edits == nullptr || edits->network_uid() != network->record.uid())
    return network;
  const auto [entry, is_new] = edited_networks_.try_emplace(vni, *network);
  if (is_new) apply_route_edits(*edits, entry->second.record);
  return &entry->second;
}

StoreCondition ClusterState::get_edited_network_condition(Vni vni) const {
  const Stored<proto::NetworkRecord>* network = find_edited_network(vni);
  if (network == nullptr || route_edits.find_entry(vni) == nullptr)
    return networks.get_condition(vni);
  StoreCondition condition = route_edits.get_condition(vni);
  condition.mod_revision = hash_network(network->record);
  return condition;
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
