#include "control_plane/scheduler/dry_run.h"

#include "control_plane/scheduler/admission.h"

namespace ipsecgw {

DryRun::DryRun(ControllerContext& context, const PoolOptions& options, const std::string& tenant)
    : model_(context, options,
             {.on_tunnel_load = std::bind_front(&DryRun::load_tunnel, this),
              .reserve_capacity = std::bind_front(&DryRun::reserve_capacity, this),
              .release_capacity = std::bind_front(&DryRun::release_capacity, this),
              .on_implied_change = [](const Change& /*deletion*/) {}}),
      load_phases_(model_.list_load_phases(tenant)) {
  if (!tenant.empty()) return;
  reservations_.emplace(context.state, options, ReservationTable::Callbacks{[] {}, [] {}});
  planner_.emplace(context.state, *reservations_, context.random.generate_integer<std::uint64_t>());
}

bool DryRun::load_next_record() {
  if (load_phases_.empty()) return false;
  if (!load_phases_.front()()) load_phases_.erase(load_phases_.begin());
  return true;
}

Expected<void> DryRun::check_request(const proto::AdminRequest& request) {
  RETURN_IF_ERROR(model_.execute_request(request.has_conditional() ? request.conditional().request()
                                                                   : request));
  return {};
}

Expected<proto::AssignmentRecord> DryRun::reserve_capacity(
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints) {
  if (!reservations_) return proto::AssignmentRecord();
  return admit_commitment(*reservations_, *planner_, tunnel, constraints, [this](Error refusal) {
    const NodePool& pool = reservations_->get_pool();
    if (pool.get_nodes().size() < pool.get_options().max_node_count) {
      refusal.message += "; a dry run does not count the nodes that the autoscaler could start";
    }
    return refusal;
  });
}

void DryRun::load_tunnel(const proto::TunnelRecord& tunnel) {
  if (reservations_ && !tunnel.is_deleted()) reservations_->load_tunnel(tunnel);
}

void DryRun::release_capacity(TunnelIndex index) {
  if (reservations_) reservations_->extract_tunnel(index);
}

}  // namespace ipsecgw
