#include "control_plane/shard/tunnel_placement.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/node_commands.h"
#include "control_plane/store/traffic_records.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

bool is_lost(const TunnelContext& context, const proto::WorkerId& worker) {
  return get_owner_state(context.state, worker) == proto::OWNER_STATE_LOST;
}

}  // namespace

TimePoint TunnelPlacement::reconcile_records(const TunnelContext& context,
                                             bool is_activation_awaited) {
  if (context.placement != nullptr) track_placement(context);
  const TimePoint move_deadline = change_target(context);
  if (!context.state.is_owner_active(progress_.target.owner)) return move_deadline;
  return std::min({move_deadline, command_target(context),
                   complete_acquire(context, is_activation_awaited), update_activation(context)});
}

bool TunnelPlacement::handle_status(const TunnelContext& context,
                                    const proto::TunnelStatus& status) {
  // A standby is activated without reconcile_records().
  if (context.implied_acquire) track_placement(context);
  if (status.epoch() != progress_.epoch || to_worker_id(status.worker()) != progress_.target) {
    return false;
  }
  // RELEASED means that the store has a later acquire than the mirror. It supersedes ACTIVE.
  progress_.phase = std::max(progress_.phase, status.phase());
  progress_.is_takeover = status.is_takeover();
  if (status.phase() == proto::TUNNEL_PHASE_ACTIVE) {
    progress_.lineage = status.lineage();
    progress_.active_sa_set_version =
        std::max(progress_.active_sa_set_version, status.sa_set_version());
  }
  progress_.received_sa_set_version =
      std::max(progress_.received_sa_set_version, status.sa_set_version());
  progress_.received_spec_revision =
      std::max(progress_.received_spec_revision, status.spec_revision());
  return true;
}

void TunnelPlacement::handle_steer_acknowledgement(const IncarnationId& frontend, Epoch epoch) {
  if (epoch == progress_.epoch && !absl::c_linear_search(progress_.steered_frontends, frontend)) {
    progress_.steered_frontends.push_back(frontend);
  }
}

bool TunnelPlacement::is_sa_set_installed(const TunnelRecords& records) const {
  return records.placement != nullptr && records.placement->is_active() &&
         records.placement->epoch() == progress_.epoch &&
         records.state.is_owner_active(progress_.target.owner) &&
         progress_.phase == proto::TUNNEL_PHASE_ACTIVE &&
         progress_.active_sa_set_version >= records.session.sa_set_version();
}

void TunnelPlacement::track_placement(const TunnelContext& context) {
  const proto::PlacementRecord& placement = *context.placement;
  if (placement.epoch() != progress_.epoch) {
    progress_ = {.epoch = placement.epoch(),
                 .target = to_worker_id(placement.worker()),
                 .start_time = context.current_time};
    progress_.undiscarded_workers = list_holders(placement);
    std::erase(progress_.undiscarded_workers, progress_.target);
    if (context.implied_acquire) context.services.telemetry.count_acquire("failover");
  }
  if (!placement.is_active()) return;
  for (const WorkerId& worker : std::exchange(progress_.undiscarded_workers, {})) {
    send_discard(context.services, context.lease, context.index, worker, placement.epoch());
  }
  if (!writer_.is_busy()) move_permit_.reset();
}

TimePoint TunnelPlacement::change_target(const TunnelContext& context) {
  const std::optional<WorkerId> target = context.choose_target();
  if (writer_.is_busy() || !target || *target == progress_.target) return no_deadline;

  ShardTelemetry& telemetry = context.services.telemetry;
  CommitPriority priority = CommitPriority::normal;
  if (context.placement == nullptr) {
    telemetry.count_acquire("first_placement");
  } else if (context.state.is_owner_active(progress_.target.owner)) {
    // Packets stay in order only if the source of a planned move is the one that is steered to.
    const TimePoint activation_deadline = progress_.start_time + activation_timeout;
    if (!context.placement->is_active() && context.current_time < activation_deadline) {
      return activation_deadline;
    }
    move_permit_ = context.services.move_limiter.acquire_permit(*target, context.index);
    if (!move_permit_) return no_deadline;
    telemetry.count_acquire("move");
    priority = CommitPriority::placement;
  } else {
    move_permit_.reset();
    if (is_lost(context, context.placement->worker())) {
      move_permit_ = context.services.move_limiter.acquire_recovery_permit(
          context.index, count_stored_packets(context.state, context.index));
      if (!move_permit_) return no_deadline;
    } else {
      priority = CommitPriority::failover;
    }
    telemetry.count_acquire("failover");
  }
  commit_acquire(context, *target, priority);
  return no_deadline;
}

void TunnelPlacement::commit_acquire(const TunnelContext& context, const WorkerId& target,
                                     CommitPriority priority) {
  Transaction transaction = context.create_transaction();
  transaction.priority = priority;
  // The acquire precedes the target's failure in the store, so the scheduler sees it before it
  // decides whether any placement still needs the target's record.
  transaction.conditions.push_back(context.state.nodes.get_condition(target.owner));
  commit_placement(context, std::move(transaction), context.create_acquire(target));
}

TimePoint TunnelPlacement::command_target(const TunnelContext& context) {
  CommandVersion version{
      context.session.sa_set_version(),
      context.services.networks.get_spec_revision(context, context.get_target_node())};
  if (progress_.phase >= proto::TUNNEL_PHASE_ACTIVE && !progress_.is_takeover &&
      progress_.active_sa_set_version >= version.sa_set_version &&
      progress_.received_spec_revision >= version.spec_revision) {
    return no_deadline;
  }
  for (const proto::Predecessor& predecessor : context.placement->predecessors()) {
    version.predecessor_state_sum += get_owner_state(context.state, predecessor.worker());
  }
  // After a takeover, an active target most likely holds everything, so ask before sending keys.
  version.is_query =
      context.placement->is_active() && progress_.phase == proto::TUNNEL_PHASE_UNSPECIFIED;
  if (std::exchange(progress_.sent_version, version) != version) progress_.acquire_schedule = {};
  if (progress_.acquire_schedule.start_attempt(context.current_time)) {
    const AcquireContent missing_content{
        .includes_spec = progress_.received_spec_revision < version.spec_revision,
        .includes_sa_set = progress_.received_sa_set_version < version.sa_set_version,
        .is_steered = !progress_.steered_frontends.empty()};
    has_unreadable_sa_set_ =
        !send_acquire(context, version.is_query ? AcquireContent{} : missing_content);
  }
  return progress_.acquire_schedule.get_deadline();
}

TimePoint TunnelPlacement::complete_acquire(const TunnelContext& context, bool is_awaited) {
  // Until the target confirms that it buffers, packets that are steered to it would be lost.
  if (context.placement->is_active() || progress_.phase == proto::TUNNEL_PHASE_UNSPECIFIED) {
    return no_deadline;
  }
  if (context.implied_acquire && !is_awaited && !has_unstored_lineage(context) &&
      defer_write(context)) {
    return *progress_.deferred_write_time;
  }
  std::vector<IncarnationId> frontends =
      context.services.index.list_group_frontends(context.network.record.frontend_group());
  std::erase_if(frontends, [this](const IncarnationId& frontend) {
    return absl::c_linear_search(progress_.steered_frontends, frontend);
  });
  if (frontends.empty()) {
    if (progress_.phase == proto::TUNNEL_PHASE_ACTIVE && !writer_.is_busy()) {
      commit_activation(context);
    }
    return no_deadline;
  }
  if (progress_.steer_schedule.start_attempt(context.current_time)) {
    proto::TunnelTarget target;
    target.set_tunnel_index(context.index);
    target.set_tunnel_uid(context.tunnel.record.uid());
    target.set_epoch(progress_.epoch);
    *target.mutable_worker() = context.placement->worker();
    for (const IncarnationId& frontend : frontends) {
      context.services.outbox.add_steering_target(frontend, target);
    }
  }
  return progress_.steer_schedule.get_deadline();
}

TimePoint TunnelPlacement::update_activation(const TunnelContext& context) {
  if (!context.placement->is_active() || writer_.is_busy()) return no_deadline;
  if (has_unstored_lineage(context)) {
    commit_activation(context);
    return no_deadline;
  }
  if (context.choose_standby() == to_worker_id(context.placement->standby())) {
    progress_.deferred_write_time.reset();
    return no_deadline;
  }
  if (defer_write(context)) return *progress_.deferred_write_time;
  commit_activation(context);
  return no_deadline;
}

// The SAs of the former lineage are replaced only once the new one is stored.
bool TunnelPlacement::has_unstored_lineage(const TunnelContext& context) const {
  return progress_.lineage != 0 && progress_.lineage != context.get_lineage();
}

bool TunnelPlacement::defer_write(const TunnelContext& context) {
  if (!progress_.deferred_write_time) {
    progress_.deferred_write_time = context.services.deferred_write_pacer.reserve_start_time(
        context.current_time + deferred_write_delay);
  }
  return context.current_time < *progress_.deferred_write_time;
}

void TunnelPlacement::commit_activation(const TunnelContext& context) {
  proto::PlacementRecord activation = *context.placement;
  activation.set_is_active(true);
  activation.clear_predecessors();
  if (progress_.lineage != 0) activation.set_lineage(progress_.lineage);
  Transaction transaction = context.create_transaction();
  // Packets flow already, so it yields to the remaining acquires of a failover. After a loss of
  // counters, it must not overtake the sessions of the tunnels before it either.
  const auto& predecessors = context.placement->predecessors();
  if (context.placement->is_active() ||
      (!predecessors.empty() && !is_lost(context, predecessors.rbegin()->worker()))) {
    transaction.priority = CommitPriority::placement;
  }
  activation.clear_standby();
  if (const WorkerId standby = context.choose_standby(); !standby.owner.is_zero()) {
    *activation.mutable_standby() = to_proto(standby);
    // As for the target in commit_acquire().
    transaction.conditions.push_back(context.state.nodes.get_condition(standby.owner));
  }
  commit_placement(context, std::move(transaction), activation);
}

void TunnelPlacement::commit_placement(const TunnelContext& context, Transaction transaction,
                                       const proto::PlacementRecord& placement) {
  // Once the owner has failed, the next epoch is the standby's, and this write must not erase that.
  if (context.placement != nullptr && context.placement->has_standby() &&
      context.state.is_owner_active(progress_.target.owner)) {
    transaction.conditions.push_back(context.state.nodes.get_condition(progress_.target.owner));
  }
  context.state.placements.add_put(transaction, context.index, placement);
  writer_.commit_transaction(context, std::move(transaction));
}

}  // namespace ipsecgw
