#include "control_plane/shard/session_committer.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/node_commands.h"
#include "control_plane/shard/session_record.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

bool has_live_target(const TunnelRecords& records) {
  return records.placement != nullptr &&
         records.state.is_owner_active(to_owner_id(records.placement->worker().owner()));
}

void request_record(const TunnelContext& context, const WorkerId& worker, std::uint64_t record_id) {
  proto::RecordRequest request;
  request.set_tunnel_index(context.index);
  *request.mutable_worker() = to_proto(worker);
  request.set_record_id(record_id);
  *request.mutable_controller() =
      to_proto(context.services.controller.transport.get_local_member().incarnation);
  context.services.outbox.add_record_request(get_node_incarnation(context.state, worker),
                                             std::move(request));
}

void offer_record(const TunnelContext& context, const proto::SessionRecord& record) {
  const proto::SaSet sa_set = create_offered_sa_set(context, record).sa_set;
  std::ignore = send_acquire(context, {.other_sa_set = &sa_set});
}

}  // namespace

void SessionCommitter::propose_record(proto::SessionRecord record, proto::SaSet sa_set) {
  IPSECGW_CHECK(!proposal_, "record {:#x} is still proposed", get_proposed_id());
  proposal_ = std::make_unique<Proposal>(Proposal{std::move(record), std::move(sa_set)});
}

TimePoint SessionCommitter::reconcile_records(const TunnelContext& context) {
  RecordReplicator<proto::SessionRecord>& sessions = context.services.sessions;
  if (sessions.is_publishing(context.index)) return no_deadline;
  // A deleted tunnel has left its nodes, and its remaining exchanges create no key.
  const bool is_deleted = context.tunnel.record.is_deleted();
  if (proposal_ && (is_deleted || owner_.record_id == get_proposed_id())) {
    sessions.publish_record(context.index, proposal_->record);
    return no_deadline;
  }
  if (is_deleted || !has_live_target(context)) return no_deadline;
  return std::min(advance_search(context), advance_proposal(context));
}

void SessionCommitter::track_placement(const TunnelRecords& records) {
  const proto::PlacementRecord* placement = records.placement;
  const TenureId tenure =
      placement == nullptr || records.tunnel.record.is_deleted()
          ? 0
          : make_tenure_id(to_worker_id(placement->worker()), records.index, placement->epoch());
  if (owner_.tenure == tenure) return;
  owner_ = {.tenure = tenure};
  search_.reset();
  if (proposal_) proposal_->schedule = {};
}

TimePoint SessionCommitter::advance_proposal(const TunnelContext& context) {
  if (!proposal_ || is_mirror_outdated(context)) return no_deadline;
  Proposal& proposal = *proposal_;
  const std::uint64_t parent_id =
      is_owner_outdated(context) ? owner_.record_id : context.session.state_id();
  if (proposal.sa_set.parent_record_id() != parent_id) proposal.schedule = {};
  proposal.sa_set.set_parent_record_id(parent_id);

  if (!proposal.is_copy_finished) {
    // Once a copy is sent, only its confirmation or the timeout ends the wait.
    const bool has_standby = context.find_standby_node() != nullptr;
    if (has_standby && !proposal.copy_deadline) {
      proposal.copy_deadline = context.current_time + copy_timeout;
    }
    if (proposal.copy_deadline && context.current_time < *proposal.copy_deadline) {
      if (proposal.schedule.start_attempt(context.current_time) && has_standby) {
        send_standby_copy(context, &proposal.sa_set);
      }
      return std::min(proposal.schedule.get_deadline(), *proposal.copy_deadline);
    }
    proposal.is_copy_finished = true;
    proposal.schedule = {};
  }
  if (proposal.schedule.start_attempt(context.current_time)) {
    std::ignore = send_acquire(context, {.other_sa_set = &proposal.sa_set});
  }
  return proposal.schedule.get_deadline();
}

TimePoint SessionCommitter::advance_search(const TunnelContext& context) {
  const bool is_read = is_mirror_outdated(context);
  const std::uint64_t record_id = is_read ? owner_.record_id : owner_.missing_record_id;
  if (record_id == 0) {
    search_.reset();
    return no_deadline;
  }
  if (!search_ || search_->record_id != record_id) {
    search_ = std::make_unique<Search>(Search{record_id, context.current_time});
  }
  if (!search_->schedule.start_attempt(context.current_time)) {
    return search_->schedule.get_deadline();
  }
  if (is_read) {
    request_record(context, to_worker_id(context.placement->worker()), record_id);
    // The answer names the owner's record, in case another controller has replaced this one.
    std::ignore = send_acquire(context, {});
  } else {
    find_missing_record(context);
  }
  return search_->schedule.get_deadline();
}

void SessionCommitter::find_missing_record(const TunnelContext& context) {
  const std::uint64_t record_id = search_->record_id;
  if (record_id == context.session.state_id()) return offer_record(context, context.session);
  if (record_id == get_proposed_id()) return offer_record(context, proposal_->record);
  std::vector<WorkerId> holders = list_holders(*context.placement);
  std::erase_if(holders, [&](const WorkerId& worker) {
    return worker == to_worker_id(context.placement->worker()) ||
           !context.state.is_owner_active(worker.owner) ||
           absl::c_linear_search(search_->lacking_workers, worker);
  });
  for (const WorkerId& worker : holders) request_record(context, worker, record_id);
  if (!holders.empty() || context.current_time < search_->start_time + missing_record_timeout ||
      !poll_recovery_quorum(context, search_->start_time)) {
    return;
  }
  if (!std::exchange(has_lost_record_, true)) {
    log_warning("the session record of tunnel {tunnel_index} is lost, so an older one replaces it",
                context.index);
  }
  std::ignore = send_acquire(context, {.includes_sa_set = true, .lost_record_id = record_id});
}

void SessionCommitter::handle_status(const TunnelContext& context,
                                     const proto::TunnelStatus& status) {
  track_placement(context);
  if (status.phase() < owner_.phase || status.phase() > proto::TUNNEL_PHASE_ACTIVE) return;
  // A worker ignores a proposal before its acquire, and drops it when it selects its record.
  const bool is_new_phase = std::exchange(owner_.phase, status.phase()) != status.phase();
  if (is_new_phase && proposal_ && proposal_->is_copy_finished) proposal_->schedule = {};
  owner_.missing_record_id = status.missing_record_id();
  if (status.phase() != proto::TUNNEL_PHASE_ACTIVE || status.sa_set_version() < owner_.version) {
    return;
  }
  if (owner_.record_id != status.record_id()) owner_.is_record_unusable = false;
  owner_.lineage = status.lineage();
  owner_.version = status.sa_set_version();
  owner_.record_id = status.record_id();
  owner_.mirrored_record_id = context.session.state_id();
}

bool SessionCommitter::handle_standby_status(const proto::TunnelStatus& status) {
  if (!proposal_ || proposal_->is_copy_finished ||
      !absl::c_linear_search(status.proposed_record_ids(), get_proposed_id())) {
    return false;
  }
  proposal_->is_copy_finished = true;
  proposal_->schedule = {};
  return true;
}

void SessionCommitter::handle_record_response(const TunnelContext& context,
                                              const proto::RecordResponse& response) {
  track_placement(context);
  const std::uint64_t record_id = response.request().record_id();
  if (!search_ || search_->record_id != record_id || !has_live_target(context)) return;
  Expected<proto::SessionRecord> record = decrypt_session_record(
      context.services.controller.master_key, context, response.encrypted_record());
  const bool is_found = record && record->state_id() == record_id;
  if (record_id != owner_.record_id) {
    // Its commit may be unfinished, so it is published only once the new owner has reported it.
    if (is_found) return offer_record(context, *record);
    search_->lacking_workers.push_back(to_worker_id(response.request().worker()));
  } else if (is_found) {
    adopt_owner_record(context, std::move(*record));
  } else if (!response.encrypted_record().empty()) {
    owner_.is_record_unusable = true;
  }
}

// An owner that starts a lineage selects the highest version that it was offered. That may be a
// proposal which was never committed, while the former lineage committed other records.
void SessionCommitter::adopt_owner_record(const TunnelContext& context,
                                          proto::SessionRecord record) {
  if (record.lineage() != owner_.lineage) {
    if (!poll_recovery_permission(context, owner_.lineage)) return;
    if (record.commit_count() != 0 && record.commit_count() <= context.session.commit_count()) {
      owner_.is_record_unusable = true;
      owner_.mirrored_record_id = context.session.state_id();
      return;
    }
  }
  context.services.sessions.publish_record(context.index, std::move(record));
}

bool SessionCommitter::poll_recovery_permission(const TunnelContext& context, TenureId lineage) {
  if (std::exchange(recovery_lineage_, lineage) != lineage) {
    recovery_start_time_ = context.current_time;
  }
  return poll_recovery_quorum(context, recovery_start_time_);
}

bool SessionCommitter::poll_recovery_quorum(const TunnelContext& context, TimePoint time) const {
  return handshake_time_ >= time ||
         context.services.recovery_waiters.poll_quorum(context.index, time);
}

bool SessionCommitter::is_record_confirmed(const TunnelRecords& records) const {
  return owner_.record_id == records.session.state_id();
}

bool SessionCommitter::is_mirror_outdated(const TunnelRecords& records) const {
  return owner_.version > records.session.sa_set_version() &&
         owner_.record_id != get_proposed_id() && !owner_.is_record_unusable;
}

// A status from before the mirror's last change proves nothing. Two controllers would otherwise
// answer each other's commits for ever.
bool SessionCommitter::is_owner_outdated(const TunnelRecords& records) const {
  return owner_.phase == proto::TUNNEL_PHASE_ACTIVE && !is_record_confirmed(records) &&
         owner_.mirrored_record_id == records.session.state_id() &&
         (owner_.version <= records.session.sa_set_version() || owner_.is_record_unusable);
}

}  // namespace ipsecgw
