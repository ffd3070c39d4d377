#include "control_plane/placement/reservation_table.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Returns the workers other than target on which the tunnel may be running.
std::set<WorkerId> list_sources(const proto::PlacementRecord* placement, const WorkerId& target) {
  if (placement == nullptr) return {};
  std::set<WorkerId> sources{to_worker_id(placement->worker())};
  for (const proto::Predecessor& predecessor : placement->predecessors()) {
    sources.insert(to_worker_id(predecessor.worker()));
  }
  sources.erase(target);
  return sources;
}

}  // namespace

proto::AssignmentRecord make_assignment_record(const TunnelReservation& tunnel) {
  proto::AssignmentRecord record;
  *record.mutable_worker() = to_proto(tunnel.worker);
  if (!tunnel.fallback.owner.is_zero()) *record.mutable_fallback() = to_proto(tunnel.fallback);
  record.set_original_domain(tunnel.original_domain);
  return record;
}

ReservationTable::ReservationTable(const ClusterState& state, const PoolOptions& options,
                                   Callbacks callbacks)
    : state_(state), callbacks_(std::move(callbacks)), pool_(options) {
  for (const auto& [name, entry] : state.node_settings.get_entries()) {
    pool_.set_draining(name, entry.record.is_draining());
  }
  for (const auto& [owner, entry] : state.nodes.get_entries()) update_node(owner);
  tunnels_.reserve(state.tunnels.get_entries().size());
  const auto handle_node = [this](const OwnerId& owner, const auto* previous, const auto* current) {
    const bool has_new_capacity = previous != nullptr && current != nullptr &&
                                  previous->record.node().cost_model().cpu_share() !=
                                      current->record.node().cost_model().cpu_share();
    if (has_new_capacity) pool_.update_capacity(owner, current->record.node());
    if (update_node(owner) || has_new_capacity) callbacks_.on_node_change();
  };
  const auto handle_tunnel = [this](TunnelIndex index, const auto*... /*entries*/) {
    release_sources(index);
  };
  const auto handle_frontend = [this](const auto& /*incarnation*/, const auto* previous,
                                      const auto* current) {
    if (previous != nullptr) pool_.remove_frontend(previous->record);
    if (current == nullptr) return;
    pool_.add_frontend(current->record);
    // Only a status says that it takes traffic.
    pool_.set_frontend_withdrawn(current->record, /*is_withdrawn=*/true);
  };
  subscriptions_ = {
      state.frontends.watch_entries(handle_frontend), state.nodes.add_listener(handle_node),
      state.assignments.add_listener(handle_tunnel), state.placements.add_listener(handle_tunnel)};
}

void ReservationTable::insert_tunnel(TunnelIndex index, TunnelReservation tunnel) {
  pool_.add_reservation(tunnel);
  tunnel.has_own_load =
      tunnel.load != 0 || tunnel.has_moved_since_summary || !tunnel.sources.empty();
  if (WorkerLoads& loads = worker_loads_[tunnel.worker]; tunnel.has_own_load) {
    loads.own_load_tunnels.insert(index);
  } else {
    ++loads.other_tunnel_count;
  }
  reservation_count_ += 1 + tunnel.sources.size();
  tunnels_by_owner_[tunnel.worker.owner].insert(index);
  tunnels_by_owner_[tunnel.fallback.owner].insert(index);
  TenantEntry& tenant = tenants_[tunnel.tenant];
  tenant.tunnels.insert(index);
  count_tunnel(tenant.workers, tunnel, 1);
  if (tunnel.share != Rate{}) tunnels_with_shares_.insert(index);
  if (!tunnel.original_domain.empty()) displaced_tunnels_.insert(index);
  const bool is_new = tunnels_.insert({index, std::move(tunnel)}).second;
  IPSECGW_CHECK(is_new, "tunnel index {} already has a reservation", index);
}

TunnelReservation ReservationTable::extract_tunnel(TunnelIndex index) {
  auto entry = tunnels_.extract(index);
  IPSECGW_CHECK(!entry.empty(), "tunnel index {} has no reservation", index);
  TunnelReservation tunnel = std::move(entry.mapped());
  separate_load(index, tunnel);
  WorkerLoads& loads = worker_loads_.at(tunnel.worker);
  loads.own_load_tunnels.erase(index);
  if (loads.own_load_tunnels.empty() && loads.other_tunnel_count == 0)
    worker_loads_.erase(tunnel.worker);
  pool_.remove_reservation(tunnel);
  displaced_tunnels_.erase(index);
  tunnels_with_shares_.erase(index);
  const auto tenant = tenants_.find(tunnel.tenant);
  tenant->second.tunnels.erase(index);
  count_tunnel(tenant->second.workers, tunnel, -1);
  if (tenant->second.tunnels.empty()) tenants_.erase(tenant);
  reservation_count_ -= 1 + tunnel.sources.size();
  for (const OwnerId& owner : {tunnel.worker.owner, tunnel.fallback.owner}) {
    auto& indexes = tunnels_by_owner_[owner];
    indexes.erase(index);
    if (indexes.empty()) tunnels_by_owner_.erase(owner);
  }
  return tunnel;
}

const TunnelReservation* ReservationTable::find_tunnel(TunnelIndex index) const {
  const auto iterator = tunnels_.find(index);
  return iterator == tunnels_.end() ? nullptr : &iterator->second;
}

Load ReservationTable::get_load(const TunnelReservation& tunnel) const {
  return tunnel.has_own_load ? tunnel.load
                             : get_worker_loads(tunnel.worker).get_other_tunnel_load();
}

const ReservationTable::WorkerLoads& ReservationTable::get_worker_loads(
    const WorkerId& worker) const {
  static const WorkerLoads empty_loads;
  const auto entry = worker_loads_.find(worker);
  return entry == worker_loads_.end() ? empty_loads : entry->second;
}

void ReservationTable::separate_load(TunnelIndex index, TunnelReservation& tunnel) {
  if (std::exchange(tunnel.has_own_load, true)) return;
  WorkerLoads& loads = worker_loads_.at(tunnel.worker);
  tunnel.load = loads.get_other_tunnel_load();
  loads.other_load -= tunnel.load;
  --loads.other_tunnel_count;
  loads.own_load_tunnels.insert(index);
}

void ReservationTable::merge_load(TunnelIndex index) {
  TunnelReservation& tunnel = tunnels_.at(index);
  if (!std::exchange(tunnel.has_own_load, false)) return;
  WorkerLoads& loads = worker_loads_.at(tunnel.worker);
  loads.other_load += std::exchange(tunnel.load, 0);
  ++loads.other_tunnel_count;
  loads.own_load_tunnels.erase(index);
}

void ReservationTable::set_other_load(const WorkerId& worker, Load load) {
  const auto entry = worker_loads_.find(worker);
  if (entry == worker_loads_.end() || entry->second.other_tunnel_count == 0) return;
  pool_.add_load(worker, load - std::exchange(entry->second.other_load, load));
}

void ReservationTable::set_load(TunnelIndex index, Load load) {
  TunnelReservation& tunnel = tunnels_.at(index);
  separate_load(index, tunnel);
  pool_.add_load(tunnel.worker, load - tunnel.load);
  tunnel.load = load;
  tunnel.has_moved_since_summary = false;
}

void ReservationTable::set_share(TunnelIndex index, const Rate& share) {
  TunnelReservation& tunnel = tunnels_.at(index);
  pool_.replace_share(tunnel.worker, std::exchange(tunnel.share, share), share);
  if (share == Rate{}) {
    tunnels_with_shares_.erase(index);
  } else {
    tunnels_with_shares_.insert(index);
  }
}

void ReservationTable::set_shared_commitment(const std::string& tenant,
                                             const SharedCommitment& commitment) {
  if (commitment.is_empty() && pool_.get_shared_commitments().contains(tenant)) {
    for (const TunnelIndex index : get_tenant_tunnels(tenant)) set_share(index, {});
  }
  pool_.set_shared_commitment(tenant, commitment);
}

const absl::btree_set<TunnelIndex>& ReservationTable::get_tenant_tunnels(
    const std::string& tenant) const {
  return get_tenant_entry(tenant).tunnels;
}

const ReservationTable::TenantWorkers& ReservationTable::get_tenant_workers(
    const std::string& tenant) const {
  return get_tenant_entry(tenant).workers;
}

const ReservationTable::TenantEntry& ReservationTable::get_tenant_entry(
    const std::string& tenant) const {
  static const TenantEntry empty_entry;
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? empty_entry : entry->second;
}

void ReservationTable::count_tunnel(TenantWorkers& workers, const TunnelReservation& tunnel,
                                    int increment) {
  for (const auto& [worker, count] : {std::pair(tunnel.worker, &TunnelCounts::assigned_count),
                                      std::pair(tunnel.fallback, &TunnelCounts::fallback_count)}) {
    TunnelCounts& counts = workers[worker];
    counts.*count += increment;
    if (counts.assigned_count == 0 && counts.fallback_count == 0) workers.erase(worker);
  }
}

std::vector<TunnelIndex> ReservationTable::list_assigned_tunnels(const OwnerId& owner) const {
  const auto entry = tunnels_by_owner_.find(owner);
  if (entry == tunnels_by_owner_.end()) return {};
  std::vector<TunnelIndex> indexes;
  std::copy_if(entry->second.begin(), entry->second.end(), std::back_inserter(indexes),
               [&](TunnelIndex index) { return tunnels_.at(index).worker.owner == owner; });
  return indexes;
}

bool ReservationTable::update_node(const OwnerId& owner) {
  const bool is_active = state_.is_owner_active(owner);
  if (is_active == (pool_.find_node(owner) != nullptr)) return false;
  if (is_active) {
    pool_.add_node(owner, state_.nodes.find_record(owner)->node());
  } else {
    pool_.remove_node(owner);
  }
  return true;
}

void ReservationTable::load_tunnel(const proto::TunnelRecord& record) {
  const proto::AssignmentRecord& assignment = *state_.assignments.find_record(record.index());
  const WorkerId worker = to_worker_id(assignment.worker());
  const proto::NodeRecord* node = state_.nodes.find_record(worker.owner);
  const proto::NetworkRecord& network = *state_.networks.find_record(record.vni());
  insert_tunnel(record.index(),
                {.tenant = record.tenant(),
                 .frontend_group = network.frontend_group(),
                 .allows_transit = network.allows_transit(),
                 .rate = get_reserved_rate(record),
                 .worker = worker,
                 .domain = node == nullptr ? 0 : pool_.intern_domain(node->node().failure_domain()),
                 .fallback = to_worker_id(assignment.fallback()),
                 .sources = list_sources(state_.placements.find_record(record.index()), worker),
                 .original_domain = assignment.original_domain()});
}

void ReservationTable::release_sources(TunnelIndex index) {
  const TunnelReservation* current = find_tunnel(index);
  if (current == nullptr || current->sources.empty()) return;
  const WorkerId target = current->worker;
  const proto::AssignmentRecord* assignment = state_.assignments.find_record(index);
  if (assignment == nullptr || to_worker_id(assignment->worker()) != target ||
      !list_sources(state_.placements.find_record(index), target).empty()) {
    return;
  }
  TunnelReservation tunnel = extract_tunnel(index);
  tunnel.sources.clear();
  insert_tunnel(index, std::move(tunnel));
  callbacks_.on_move_completion();
}

}  // namespace ipsecgw
