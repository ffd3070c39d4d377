#include "control_plane/shard/inventory_auditor.h"

#include "shared/common/liveness_timings.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

InventoryAuditor::InventoryAuditor(ControllerContext& context, Duration failure_timeout)
    : context_(context), status_timeout_(LivenessTimings(failure_timeout).node_control_timeout) {
  const auto update_digests = [this](TunnelIndex index, const auto* previous, const auto* current) {
    for (const Stored<proto::PlacementRecord>* entry : {previous, current}) {
      if (entry == nullptr) continue;
      const WorkerId worker = to_worker_id(entry->record.worker());
      std::uint64_t& digest = expected_digests_[worker.owner];
      digest ^= make_tenure_id(worker, index, entry->record.epoch());
      if (digest == 0) expected_digests_.erase(worker.owner);
    }
  };
  const auto remove_audit = [this](const OwnerId& owner, const auto*... /*entries*/) {
    if (context_.state.is_owner_active(owner)) return;
    audits_.erase(owner);
    if (status_times_.erase(owner) != 0) delay_failovers_if_partitioned();
  };
  subscriptions_ = {context.state.placements.watch_entries(update_digests),
                    context.state.nodes.add_listener(remove_audit)};
}

void InventoryAuditor::handle_node_status(const IncarnationId& node,
                                          const proto::NodeStatus& status) {
  const OwnerId owner = to_owner_id(status.owner());
  if (!context_.state.is_owner_active(owner)) return;
  const auto expected = expected_digests_.find(owner);
  const std::uint64_t difference =
      status.tenure_digest() ^ (expected != expected_digests_.end() ? expected->second : 0);
  const TimePoint current_time = context_.loop.get_time();
  TimePoint& status_time = status_times_.try_emplace(owner, current_time).first->second;
  if (current_time - status_time > status_timeout_) delay_failovers_if_partitioned();
  status_time = current_time;
  // A controller that has just started may have loaded old placements, so it does not wait.
  Audit& audit =
      audits_.try_emplace(owner, Audit{.difference = difference, .request_time = current_time})
          .first->second;
  if (audit.difference != difference) {
    audit = {.difference = difference, .request_time = current_time + min_request_interval};
  }
  if (difference == 0) return handle_inventory(owner);
  const bool is_awaited = first_audit_deadline_ && !audited_owners_.contains(owner);
  if (current_time < audit.request_time && !is_awaited) return;
  audit.request_time = current_time + audit.interval;
  audit.interval = std::min(2 * audit.interval, max_request_interval);
  proto::ControlMessage message;
  message.mutable_tunnel_commands()->set_requests_inventory(true);
  context_.transport.send_message(node, std::move(message));
}

void InventoryAuditor::handle_inventory(const OwnerId& owner) {
  if (!poll_first_audit()) audited_owners_.insert(owner);
}

bool InventoryAuditor::poll_failover_permission() {
  return poll_first_audit() &&
         (context_.is_store_reachable || context_.loop.get_time() >= failover_start_time_);
}

// An audit could end too early, because each connection first delivers its queued statuses.
void InventoryAuditor::delay_failovers_if_partitioned() {
  if (context_.is_store_reachable) return;
  const TimePoint current_time = context_.loop.get_time();
  const auto is_unreachable = [&](const auto& entry) {
    return current_time - entry.second > status_timeout_;
  };
  if (2 * std::ranges::count_if(status_times_, is_unreachable) > std::ssize(status_times_)) {
    failover_start_time_ = current_time + first_audit_timeout;
  }
}

bool InventoryAuditor::poll_first_audit() {
  if (!first_audit_deadline_) return true;
  const auto is_awaited = [this](const auto& entry) {
    return entry.second.record.state() == proto::OWNER_STATE_ACTIVE &&
           !audited_owners_.contains(entry.first);
  };
  if (context_.loop.get_time() < *first_audit_deadline_ &&
      std::ranges::any_of(context_.state.nodes.get_entries(), is_awaited)) {
    return false;
  }
  first_audit_deadline_.reset();
  audited_owners_.clear();
  return true;
}

void InventoryAuditor::repeat_requests() {
  for (auto& [owner, audit] : audits_) {
    if (audit.interval == min_request_interval) continue;
    audit = {.difference = audit.difference, .request_time = context_.loop.get_time()};
  }
}

}  // namespace ipsecgw
