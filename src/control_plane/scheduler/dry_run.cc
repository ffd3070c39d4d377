#include "control_plane/scheduler/dry_run.h"

#include "control_plane/placement/tenant_quota.h"
#include "control_plane/scheduler/admission.h"
#include "control_plane/scheduler/free_capacity.h"
#include "control_plane/scheduler/retired_vnis.h"

namespace ipsecgw {

DryRun::DryRun(const ModelContext& context, const PoolOptions& options, const std::string& tenant)
    : state_(context.state),
      is_for_tenant_(!tenant.empty()),
      model_(context, options,
             {.on_tunnel_load = std::bind_front(&DryRun::load_tunnel, this),
              .set_shared_commitment =
                  [this](const auto&... arguments) {
                    if (reservations_) reservations_->set_shared_commitment(arguments...);
                  },
              .reserve_capacity = std::bind_front(&DryRun::reserve_capacity, this),
              .reserve_shared_capacity = std::bind_front(&DryRun::reserve_shared_capacity, this),
              .change_frontend_group =
                  [this](const auto&... arguments) {
                    return reservations_ ? change_frontend_group(*reservations_, arguments...)
                                         : Expected<void>();
                  },
              .release_capacity = std::bind_front(&DryRun::release_capacity, this),
              .on_implied_change = [](const Change& /*deletion*/) {}}),
      load_phases_(model_.list_load_phases(tenant)) {
  if (!tenant.empty()) return;
  reservations_.emplace(context.state, options, ReservationTable::Callbacks{[] {}, [] {}});
  reservations_->set_wall_time(context.loop.get_wall_time());
  planner_.emplace(context.state, *reservations_, context.random.generate_integer<std::uint64_t>());
}

void DryRun::exclude_withdrawn_frontends(const FrontendUsageTracker& frontends) {
  if (!reservations_) return;
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    reservations_->set_frontend_withdrawn(entry.record, !frontends.is_ready(incarnation));
  }
}

void DryRun::set_withdrawn_frontends(const std::set<IncarnationId>& incarnations) {
  if (!reservations_) return;
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    reservations_->set_frontend_withdrawn(entry.record, incarnations.contains(incarnation));
  }
}

bool DryRun::load_next_record() {
  if (load_phases_.empty()) return false;
  if (!load_phases_.front()()) load_phases_.erase(load_phases_.begin());
  return true;
}

Expected<void> DryRun::check_request(const proto::AdminRequest& request) {
  shortage_.reset();
  if (request.has_create_network()) {
    RETURN_IF_ERROR(check_vni_releasable(state_, request.create_network()));
  }
  RETURN_IF_ERROR(model_.execute_request(request.has_conditional() ? request.conditional().request()
                                                                   : request));
  return {};
}

Expected<proto::AssignmentRecord> DryRun::reserve_capacity(
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints) {
  if (is_for_tenant_) RETURN_IF_ERROR(check_headroom(tunnel, constraints));
  if (!reservations_) return proto::AssignmentRecord();
  return admit_commitment(*reservations_, *planner_, tunnel, constraints,
                          std::bind_front(&DryRun::explain_refusal, this));
}

Expected<void> DryRun::check_headroom(const proto::TunnelRecord& tunnel,
                                      const AdmissionConstraints& constraints) {
  Rate& previous_rate = tenant_rates_[tunnel.index()];
  const Rate rate = get_reserved_rate(tunnel);
  const Rate total = tenant_total_ - previous_rate + rate;
  if (!rate.fits_within(previous_rate) && constraints.headroom != Rate{} &&
      !fits_free_capacity(state_, constraints.frontend_group,
                          total + constraints.headroom - stored_tenant_total_)) {
    return make_headroom_error(tunnel.tenant());
  }
  previous_rate = rate;
  tenant_total_ = total;
  return {};
}

Expected<void> DryRun::reserve_shared_capacity(const std::string& tenant,
                                               const SharedCommitment& commitment) {
  if (!reservations_) return {};
  return admit_shared_commitment(*reservations_, tenant, commitment,
                                 std::bind_front(&DryRun::explain_refusal, this));
}

Error DryRun::explain_refusal(Error refusal, const Shortage& shortage) {
  shortage_ = shortage;
  const NodePool& pool = reservations_->get_pool();
  if (pool.get_nodes().size() < pool.get_options().max_node_count) {
    refusal.message += "; a dry run does not count the nodes that the autoscaler could start";
  }
  return refusal;
}

void DryRun::load_tunnel(const proto::TunnelRecord& tunnel) {
  if (reservations_ && !tunnel.is_deleted()) reservations_->load_tunnel(tunnel);
  if (!is_for_tenant_) return;
  const Rate& rate = tenant_rates_[tunnel.index()] = get_reserved_rate(tunnel);
  tenant_total_ += rate;
  stored_tenant_total_ += rate;
}

void DryRun::release_capacity(TunnelIndex index) {
  if (reservations_) reservations_->extract_tunnel(index);
  if (const auto entry = tenant_rates_.extract(index)) tenant_total_ -= entry.mapped();
}

}  // namespace ipsecgw
