#include "control_plane/scheduler/node_lifecycle.h"

#include "control_plane/membership/membership.h"
#include "control_plane/membership/node_records.h"
#include "control_plane/placement/scaling_policy.h"

namespace ipsecgw {
namespace {

std::vector<std::string> list_managed_node_names(const PoolOptions& options) {
  std::vector<std::string> names(options.max_node_count);
  for (std::uint32_t index = 0; index < names.size(); ++index) {
    names[index] = get_managed_name(index + 1);
  }
  return names;
}

}  // namespace

NodeLifecycle::NodeLifecycle(ControllerContext& context, ReservationTable& reservations,
                             CommitQueue& commits, Provisioner& provisioner)
    : MachineLifecycle(context, context.state.node_settings,
                       list_managed_node_names(reservations.get_pool().get_options()),
                       reservations.get_pool().get_options(), commits, provisioner),
      reservations_(reservations) {
  for (std::string& name : list_managed_node_names(reservations.get_pool().get_options())) {
    managed_names_.insert(std::move(name));
  }
  resume_phases();
  node_subscription_ = state_.nodes.add_listener(
      [this](const OwnerId& /*owner*/, const auto* previous, const auto* current) {
        if (previous != nullptr && is_live(previous->record) &&
            (current == nullptr || !is_live(current->record))) {
          handle_member_loss(previous->record.node().name());
        }
        schedule_advance();
      });
}

Expected<void> NodeLifecycle::check_not_stopping(const std::set<std::string>& names) const {
  for (const std::string& name : names) {
    if (get_phase(name) != proto::SCALING_PHASE_STOPPING) continue;
    return make_field_error(ErrorCode::failed_precondition, "nodes",
                            "the autoscaler is stopping node '{}'", name);
  }
  return {};
}

void NodeLifecycle::release_nodes(const std::set<std::string>& names) {
  for (const std::string& name : names) begin_transition(name, proto::SCALING_PHASE_NONE);
}

void NodeLifecycle::handle_node_status(const proto::NodeStatus& status) {
  const std::string& name = status.node().name();
  if (status.has_unstored_traffic()) {
    names_with_unstored_traffic_.insert(name);
  } else if (names_with_unstored_traffic_.erase(name) > 0 &&
             get_phase(name) != proto::SCALING_PHASE_NONE) {
    schedule_advance();
  }
}

bool NodeLifecycle::is_member(const std::string& name) const {
  return reservations_.get_pool().find_node_by_name(name) != nullptr;
}

bool NodeLifecycle::is_withheld(const std::string& name) const {
  return reservations_.get_pool().is_draining(name);
}

bool NodeLifecycle::is_drained(const std::string& name) const {
  const PoolNode* node = reservations_.get_pool().find_node_by_name(name);
  const bool has_tunnels =
      node != nullptr && (state_.is_owner_referenced(node->owner) ||
                          reservations_.get_tunnels_by_owner().contains(node->owner));
  const bool has_counts = node != nullptr && names_with_unstored_traffic_.contains(name);
  return !has_tunnels && !has_counts && !is_in_any_witness_set(state_, name);
}

// MemberRoster takes a failed node that has a record and is not draining for one that must return.
bool NodeLifecycle::finish_stop(const std::string& name) {
  return state_.expected_nodes.find_entry(name) == nullptr &&
         std::ranges::none_of(state_.nodes.get_entries(), [&](const auto& entry) {
           return entry.second.record.node().name() == name;
         });
}

void NodeLifecycle::handle_transition(const std::string& name, proto::ScalingPhase phase) {
  reservations_.set_retiring(name, phase >= proto::SCALING_PHASE_DRAINING);
}

void NodeLifecycle::handle_phase_write(const std::string& name, bool is_draining) {
  reservations_.set_draining(name, is_draining);
}

}  // namespace ipsecgw
