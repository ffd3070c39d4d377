#include "control_plane/shard/tunnel_removal.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/node_commands.h"
#include "control_plane/store/first_epoch.h"
#include "control_plane/store/tunnel_names.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Epoch get_deletion_fence(Revision revision) { return get_first_epoch(revision) - 1; }

TimePoint TunnelRemoval::reconcile_records(const TunnelContext& context, bool keeps_session) {
  std::vector<WorkerId> holders;
  if (context.placement != nullptr) holders = list_holders(*context.placement);
  std::erase_if(holders, [&](const WorkerId& worker) {
    return !context.state.is_owner_active(worker.owner) ||
           absl::c_linear_search(discarded_workers_, worker);
  });
  if (holders.empty()) {
    if (!writer_.is_busy()) delete_records(context, keeps_session);
    return no_deadline;
  }
  if (discard_schedule_.start_attempt(context.current_time)) {
    const Epoch fence =
        std::max(context.get_epoch() + 1, get_deletion_fence(context.tunnel.mod_revision));
    for (const WorkerId& worker : holders) {
      send_discard(context.services, context.index, worker, fence);
    }
  }
  return discard_schedule_.get_deadline();
}

void TunnelRemoval::handle_status(const TunnelRecords& records, const proto::TunnelStatus& status) {
  const WorkerId worker = to_worker_id(status.worker());
  if (status.phase() == proto::TUNNEL_PHASE_DISCARDED && status.epoch() > records.get_epoch() &&
      !absl::c_linear_search(discarded_workers_, worker)) {
    discarded_workers_.push_back(worker);
  }
}

void TunnelRemoval::delete_records(const TunnelContext& context, bool keeps_session) {
  if (keeps_session && context.assignment == nullptr && context.placement == nullptr) return;
  Transaction transaction = context.create_transaction();
  context.state.assignments.add_delete(transaction, context.index);
  context.state.placements.add_delete(transaction, context.index);
  context.state.reconnections.add_delete(transaction, context.index);
  if (!keeps_session) {
    add_tunnel_removal(context.state, transaction, context.tunnel.record);
    context.state.sessions.add_delete(transaction, context.index);
    context.state.tunnel_events.add_delete(transaction, context.index);
  }
  writer_.commit_transaction(context, std::move(transaction));
}

}  // namespace ipsecgw
