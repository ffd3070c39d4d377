#include "control_plane/shard/tunnel_placement.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/node_commands.h"
#include "control_plane/shard/tunnel_removal.h"
#include "control_plane/store/activated_worker.h"
#include "control_plane/store/traffic_records.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

bool is_lost(const TunnelContext& context, const proto::WorkerId& worker) {
  return get_owner_state(context.state, worker) == proto::OWNER_STATE_LOST;
}

bool is_publishing(const TunnelContext& context) {
  return context.services.placements.is_publishing(context.index);
}

// The scheduler chooses better, so the shard does so only if the scheduler cannot.
std::optional<WorkerId> select_target(const TunnelContext& context) {
  const std::optional<WorkerId> target = context.choose_target();
  if (target || context.assignment == nullptr || context.services.controller.is_store_reachable) {
    return target;
  }
  return context.services.worker_selector.select_replacement(context.index);
}

}  // namespace

TimePoint TunnelPlacement::reconcile_records(const TunnelContext& context,
                                             bool is_activation_awaited) {
  if (context.placement != nullptr) track_placement(context);
  const TimePoint move_deadline = change_target(context);
  if (!context.state.is_owner_active(progress_.target.owner)) return move_deadline;
  return std::min({move_deadline, restart_acquire(context), command_target(context),
                   complete_acquire(context, is_activation_awaited), update_activation(context)});
}

bool TunnelPlacement::handle_status(const TunnelContext& context,
                                    const proto::TunnelStatus& status) {
  // A standby is activated without reconcile_records().
  if (context.implied_acquire) track_placement(context);
  if (to_worker_id(status.worker()) != progress_.target) return false;
  if (const Epoch fence = std::max(status.fence(), status.epoch());
      status.phase() >= proto::TUNNEL_PHASE_RELEASED && fence >= progress_.epoch) {
    progress_.refused_epoch = std::max(progress_.refused_epoch, fence);
    progress_.refusal_deadline =
        std::min(progress_.refusal_deadline, context.current_time + refusal_timeout);
  }
  if (status.epoch() != progress_.epoch) return false;
  // RELEASED means that there is a later acquire than the mirror's. It supersedes ACTIVE.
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
  if (placement.epoch() != progress_.epoch ||
      to_worker_id(placement.worker()) != progress_.target) {
    progress_ = {.epoch = placement.epoch(),
                 .target = to_worker_id(placement.worker()),
                 .start_time = context.current_time};
    progress_.undiscarded_workers = list_holders(placement);
    std::erase(progress_.undiscarded_workers, progress_.target);
    if (context.implied_acquire) context.services.telemetry.count_acquire("failover");
  }
  if (!placement.is_active()) return;
  for (const WorkerId& worker : std::exchange(progress_.undiscarded_workers, {})) {
    send_discard(context.services, context.index, worker, placement.epoch());
  }
  if (!is_publishing(context)) move_permit_.reset();
}

TimePoint TunnelPlacement::change_target(const TunnelContext& context) {
  const std::optional<WorkerId> target = select_target(context);
  if (is_publishing(context) || !target || *target == progress_.target) return no_deadline;

  ShardTelemetry& telemetry = context.services.telemetry;
  if (context.placement == nullptr) {
    telemetry.count_acquire("first_placement");
  } else if (context.state.is_owner_active(progress_.target.owner)) {
    // The assignment may be older than the placement, until the store has returned the placement.
    if (context.state.placements.find_entry(context.index)->is_unstored) return no_deadline;
    // Packets stay in order only if the source of a planned move is the one that is steered to.
    const TimePoint activation_deadline = progress_.start_time + activation_timeout;
    if (!context.placement->is_active() && context.current_time < activation_deadline) {
      return activation_deadline;
    }
    move_permit_ = context.services.move_limiter.acquire_permit(*target, context.index);
    if (!move_permit_) return no_deadline;
    telemetry.count_acquire("move");
  } else {
    move_permit_.reset();
    if (is_lost(context, context.placement->worker())) {
      move_permit_ = context.services.move_limiter.acquire_recovery_permit(
          context.index, count_stored_packets(context.state, context.index));
      if (!move_permit_) return no_deadline;
    }
    telemetry.count_acquire("failover");
  }
  context.services.placements.publish_record(context.index, context.create_acquire(*target));
  return no_deadline;
}

TimePoint TunnelPlacement::restart_acquire(const TunnelContext& context) {
  TimePoint deadline = progress_.refusal_deadline;
  if (progress_.phase == proto::TUNNEL_PHASE_ACQUIRING && !context.placement->is_active()) {
    // Each restart adds a predecessor.
    const int exponent = std::clamp(context.placement->predecessors_size() - 1, 0, 8);
    deadline = std::min(deadline, progress_.start_time + stall_timeout * (1 << exponent));
  }
  if (context.current_time < deadline) return deadline;
  // The target has discarded the tunnel because of a deletion that the mirror lacks.
  if (context.services.controller.is_mirror_outdated() &&
      progress_.refused_epoch >= get_deletion_fence(context.state.get_revision() + 1)) {
    return context.current_time + refusal_timeout;
  }
  if (is_publishing(context)) return no_deadline;
  proto::PlacementRecord acquire = context.create_acquire(progress_.target);
  acquire.set_epoch(std::max(acquire.epoch(), progress_.refused_epoch + 1));
  context.services.telemetry.count_acquire("repair");
  context.services.placements.publish_record(context.index, std::move(acquire));
  return no_deadline;
}

TimePoint TunnelPlacement::command_target(const TunnelContext& context) {
  CommandVersion version{context.session.sa_set_version(),
                         context.services.networks.get_spec_revision(context)};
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
  if (context.implied_acquire && !is_awaited && !has_new_lineage(context) && defer_write(context)) {
    return *progress_.deferred_write_time;
  }
  std::vector<IncarnationId> frontends =
      context.state.list_group_frontends(context.network.record.frontend_group());
  std::erase_if(frontends, [this](const IncarnationId& frontend) {
    return absl::c_linear_search(progress_.steered_frontends, frontend);
  });
  if (frontends.empty()) {
    if (progress_.phase == proto::TUNNEL_PHASE_ACTIVE && !is_publishing(context)) {
      publish_activation(context);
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
  if (!context.placement->is_active() || is_publishing(context)) return no_deadline;
  if (has_new_lineage(context)) {
    publish_activation(context);
    return no_deadline;
  }
  if (context.services.worker_selector.select_standby(context) ==
      to_worker_id(context.placement->standby())) {
    progress_.deferred_write_time.reset();
    return no_deadline;
  }
  if (defer_write(context)) return *progress_.deferred_write_time;
  publish_activation(context);
  return no_deadline;
}

// The SAs of the former lineage are replaced only once the placement names the new one.
bool TunnelPlacement::has_new_lineage(const TunnelContext& context) const {
  return progress_.lineage != 0 && progress_.lineage != context.get_lineage();
}

bool TunnelPlacement::defer_write(const TunnelContext& context) {
  if (!progress_.deferred_write_time) {
    progress_.deferred_write_time = context.services.deferred_write_pacer.reserve_start_time(
        context.current_time + deferred_write_delay);
  }
  return context.current_time < *progress_.deferred_write_time;
}

void TunnelPlacement::publish_activation(const TunnelContext& context) {
  proto::PlacementRecord activation = *context.placement;
  activate_placement(activation, context.state, context.services.controller.loop.get_wall_time());
  if (progress_.lineage != 0) activation.set_lineage(progress_.lineage);
  activation.set_version(activation.version() + 1);
  activation.clear_standby();
  if (const WorkerId standby = context.services.worker_selector.select_standby(context);
      !standby.owner.is_zero()) {
    *activation.mutable_standby() = to_proto(standby);
  }
  context.services.placements.publish_record(context.index, std::move(activation));
}

}  // namespace ipsecgw
