#include "control_plane/shard/node_commands.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/session_record.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/first_epoch.h"
#include "control_plane/store/tunnel_liveness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

void fill_spec(const TunnelRecords& records, const NetworkIndex& networks,
               proto::TunnelSpec& spec) {
  spec.set_revision(networks.get_spec_revision(records));
  networks.fill_network(records, spec);
  *spec.mutable_committed_rate() = records.tunnel.record.committed_rate();
  *spec.mutable_outbound_committed_rate() = records.tunnel.record.outbound_committed_rate();
  spec.set_has_route_priority(is_checked_under_traffic(records.tunnel.record));
  spec.set_dpd_delay_seconds(get_dpd_delay_seconds(records.tunnel.record));
  spec.set_peak_bits_per_second(records.tunnel.record.peak_bits_per_second());
  *spec.mutable_inside_addresses() = records.tunnel.record.inside_addresses();
  spec.set_mtu(records.tunnel.record.mtu());
  spec.set_has_bgp(has_bgp(records.tunnel.record));
  spec.set_child_lifetime_bytes(records.tunnel.record.child_lifetime_bytes());
}

void fill_counter_source(const TunnelContext& context, const proto::Predecessor& predecessor,
                         proto::CounterSource& source) {
  const proto::WorkerId& worker = predecessor.worker();
  source.set_epoch(predecessor.epoch());
  *source.mutable_worker() = worker;
  const OwnerId owner = to_owner_id(worker.owner());
  const proto::OwnerState owner_state = get_owner_state(context.state, worker);
  if (owner_state == proto::OWNER_STATE_ACTIVE) {
    const proto::NodeDescriptor& node = context.state.nodes.find_record(owner)->node();
    *source.mutable_incarnation() = node.incarnation();
    *source.mutable_live() = node.workers().at(static_cast<int>(worker.index()));
  } else if (owner_state == proto::OWNER_STATE_LOST ||
             context.get_lineage() != context.placement->lineage()) {
    // Once the lineage is lost, no record is of use, so the target awaits no seal quorum.
    source.set_is_lost(true);
  } else {
    *source.mutable_witnesses() = list_witness_sets(*context.state.nodes.find_record(owner));
  }
}

// Returns an epoch below which the state in status is obsolete, if the mirror proves that there is
// one. A mirror that lags yields an epoch that is too low, which the worker ignores.
std::optional<Epoch> find_discard_epoch(const ClusterState& state,
                                        const proto::TunnelStatus& status) {
  const TunnelIndex tunnel_index = status.tunnel_index();
  const WorkerId worker = to_worker_id(status.worker());
  if (const proto::PlacementRecord* placement = state.placements.find_record(tunnel_index)) {
    if (absl::c_linear_search(list_holders(*placement), worker)) return std::nullopt;
    // A takeover may have won the counters that the target still has to ask for. It may already be
    // confirmed, if the owner's failure reached the mirror before the placement did.
    if (!placement->is_active()) return std::nullopt;
    return placement->epoch();
  }
  // The state is a deleted tunnel's. The fence must stay below the index's next first epoch.
  const auto* tunnel = state.tunnels.find_entry(tunnel_index);
  const Revision revision = tunnel != nullptr ? tunnel->create_revision : state.get_revision() + 1;
  return std::min(status.epoch() + 1, get_first_epoch(revision) - 1);
}

}  // namespace

IncarnationId get_node_incarnation(const ClusterState& state, const WorkerId& worker) {
  return to_incarnation_id(state.nodes.find_record(worker.owner)->node().incarnation());
}

proto::WitnessSets list_witness_sets(const proto::NodeRecord& failed_owner) {
  proto::WitnessSets sets;
  for (const auto* set : {&failed_owner.witness_set(), &failed_owner.proposed_witness_set()}) {
    if (set->generation() == 0) continue;
    proto::WitnessSet& copy = *sets.add_sets() = *set;
    for (proto::Witness& witness : *copy.mutable_witnesses()) witness.clear_name();
  }
  return sets;
}

bool send_acquire(const TunnelContext& context, AcquireContent content) {
  const proto::PlacementRecord& placement = *context.placement;
  auto command = create_command<proto::AcquireCommand>(
      context.index, to_worker_id(placement.worker()), placement.epoch());
  command.set_lineage(context.get_lineage());
  command.set_is_steered(content.is_steered);
  command.mutable_spec()->set_tunnel_uid(context.tunnel.record.uid());
  const proto::NodeDescriptor& node = context.get_target_node();
  if (content.includes_spec) {
    fill_spec(context, context.services.networks, *command.mutable_spec());
  }
  command.set_lost_record_id(content.lost_record_id);
  bool is_readable = true;
  if (content.other_sa_set != nullptr) {
    *command.mutable_sa_set() = *content.other_sa_set;
  } else if (content.includes_sa_set) {
    OfferedSaSet offer = create_offered_sa_set(context, context.session);
    *command.mutable_sa_set() = std::move(offer.sa_set);
    is_readable = offer.is_readable;
  }
  for (const proto::Predecessor& predecessor : placement.predecessors()) {
    fill_counter_source(context, predecessor, *command.add_predecessors());
  }
  context.services.outbox.add_acquire(to_incarnation_id(node.incarnation()), std::move(command));
  return is_readable;
}

void send_host_packet(const TunnelContext& context, ByteSpan ip_packet) {
  if (context.placement == nullptr) return;
  const WorkerId worker = to_worker_id(context.placement->worker());
  if (!context.state.is_owner_active(worker.owner)) return;
  proto::HostPacket packet;
  packet.set_tunnel_index(context.index);
  packet.set_tunnel_uid(context.tunnel.record.uid());
  packet.set_worker_index(worker.index);
  packet.set_controller_unix_milliseconds(
      context.services.lifetime_clock.get_time().time_since_epoch() / 1ms);
  packet.set_ip_packet(copy_to_string(ip_packet));
  context.services.outbox.add_host_packet(get_node_incarnation(context.state, worker),
                                          std::move(packet));
}

void send_discard(ShardServices& services, TunnelIndex tunnel_index, const WorkerId& worker,
                  Epoch epoch) {
  const ClusterState& state = services.controller.state;
  if (!state.is_owner_active(worker.owner)) return;
  services.outbox.add_discard(get_node_incarnation(state, worker),
                              create_command<proto::DiscardCommand>(tunnel_index, worker, epoch));
}

void discard_if_obsolete(ShardServices& services, const proto::TunnelStatus& status) {
  if (status.phase() == proto::TUNNEL_PHASE_DISCARDED) return;
  const WorkerId worker = to_worker_id(status.worker());
  const auto epoch = find_discard_epoch(services.controller.state, status);
  if (epoch && (status.epoch() < *epoch || (status.epoch() == *epoch && status.is_takeover()))) {
    send_discard(services, status.tunnel_index(), worker, *epoch);
  }
}

void send_standby_copy(const TunnelContext& context, const proto::SaSet* proposal) {
  const proto::NodeDescriptor& node = *context.find_standby_node();
  auto command = create_command<proto::AcquireCommand>(context.index,
                                                       to_worker_id(context.placement->standby()),
                                                       get_standby_epoch(*context.placement));
  command.set_lineage(context.get_lineage());
  command.mutable_spec()->set_tunnel_uid(context.tunnel.record.uid());
  fill_spec(context, context.services.networks, *command.mutable_spec());
  command.mutable_spec()->set_revision(context.state.get_revision());
  OfferedSaSet offer = create_offered_sa_set(context, context.session);
  *command.mutable_sa_set() = offer.is_readable ? std::move(offer.sa_set) : proto::SaSet();
  if (proposal != nullptr) *command.add_proposed_sa_sets() = *proposal;
  proto::CounterSource& predecessor = *command.add_predecessors();
  *predecessor.mutable_worker() = context.placement->worker();
  predecessor.set_epoch(context.placement->epoch());
  context.services.outbox.add_standby_copy(to_incarnation_id(node.incarnation()),
                                           std::move(command));
}

void wipe_copy_if_obsolete(ShardServices& services, TunnelIndex tunnel_index,
                           const WorkerId& worker, Epoch epoch) {
  const ClusterState& state = services.controller.state;
  const proto::PlacementRecord* placement = state.placements.find_record(tunnel_index);
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(tunnel_index);
  // A copy for a later epoch follows a placement that the mirror has yet to receive.
  const bool is_needed =
      tunnel != nullptr && placement != nullptr && !tunnel->is_deleted() &&
      (epoch > get_standby_epoch(*placement) ||
       (epoch == get_standby_epoch(*placement) && to_worker_id(placement->standby()) == worker));
  if (is_needed || !state.is_owner_active(worker.owner)) return;
  auto command = create_command<proto::AcquireCommand>(tunnel_index, worker, epoch);
  command.mutable_spec()->set_revision(state.get_revision());
  services.outbox.add_standby_copy(get_node_incarnation(state, worker), std::move(command));
}

std::vector<WorkerId> list_holders(const proto::PlacementRecord& placement) {
  std::vector<WorkerId> holders{to_worker_id(placement.worker())};
  for (const proto::Predecessor& predecessor : placement.predecessors()) {
    const WorkerId worker = to_worker_id(predecessor.worker());
    if (!absl::c_linear_search(holders, worker)) holders.push_back(worker);
  }
  return holders;
}

}  // namespace ipsecgw
