#include "control_plane/scheduler/admin_service.h"

#include <fmt/ranges.h>

#include "control_plane/scheduler/admission.h"
#include "control_plane/scheduler/member_roster.h"
#include "control_plane/scheduler/share_balancer.h"
#include "control_plane/scheduler/share_fallbacks.h"
#include "shared/capacity/share_interval.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Each attempt holds every other change while it plans.
constexpr Duration lossy_drain_retry_delay = 10s;
// Bounds the backlog while the store is slow or down.
constexpr std::size_t max_unstored_request_count = 4096;
// How long a request waits for a new node or a retired VNI. It must end before
// AdminClient::request_timeout.
constexpr Duration growth_timeout = 3s;
constexpr std::string_view growth_notice = "; the pool is growing, so retry later";
// How long after the last node left or joined a sign-in waits for the capacity of missing nodes.
constexpr Duration recovery_timeout = 1min;

bool needs_capacity(const proto::AdminRequest& request) {
  return request.has_create_tunnel() || request.has_update_tunnel() || request.has_move_tunnel() ||
         request.has_open_session() || request.set_draining().is_draining() ||
         request.has_update_tenant() || request.has_create_tenant();
}

}  // namespace

AdminService::AdminService(ControllerContext& context, const Lease& lease,
                           const PoolOptions& options, Provisioner* provisioner,
                           SignInAcceptor accept_sign_in)
    : loop_(context.loop),
      transport_(context.transport),
      random_(context.random),
      state_(context.state),
      responses_(state_,
                 [this](const proto::AdminResponse& response) {
                   unstored_requests_.erase(to_request_id(response.request_id()));
                 }),
      commits_(context, lease),
      audit_trimmer_(state_, commits_),
      model_(
          context, options,
          {.on_tunnel_load = std::bind_front(&AdminService::load_tunnel, this),
           .set_shared_commitment =
               std::bind_front(&ReservationTable::set_shared_commitment, &reservations_),
           .reserve_capacity = std::bind_front(&AdminService::reserve_capacity, this),
           .reserve_shared_capacity = std::bind_front(&AdminService::reserve_shared_capacity, this),
           .change_frontend_group = std::bind_front(change_frontend_group, std::ref(reservations_)),
           .release_capacity = std::bind_front(&AdminService::release_capacity, this),
           .on_implied_change = std::bind_front(&CommitQueue::enqueue_change, &commits_)}),
      session_admission_(context, model_, commits_, std::move(accept_sign_in)),
      reservations_(state_, options,
                    {.on_node_change =
                         [this] {
                           node_change_time_ = loop_.get_time();
                           repair_loop_.handle_pool_change();
                           failback_planner_.handle_pool_change();
                           divide_shared_commitments();  // The fallbacks need the shares now.
                         },
                     .on_move_completion = [this] { repair_loop_.handle_capacity_release(); }}),
      planner_(state_, reservations_, context.random.generate_integer<std::uint64_t>()),
      repair_loop_(loop_, context.state, reservations_, planner_, commits_),
      load_job_(loop_),
      load_tracker_(reservations_),
      rebalancer_(loop_, reservations_, planner_, commits_,
                  [this] {
                    if (autoscaler_) autoscaler_->request_growth(1);
                  }),
      failback_planner_(loop_, reservations_, planner_, commits_),
      evaluation_timer_(loop_),
      share_publisher_(context, reservations_) {
  if (options.max_node_count > 0)
    autoscaler_.emplace(context, reservations_, commits_, *provisioner);
  evaluation_timer_.start_periodic(options.evaluation_interval, [this] { evaluate_pool(); });
  share_timer_.start_periodic(share_interval, [this] { divide_shared_commitments(); });
  reservations_.set_wall_time(loop_.get_wall_time());
  for (const auto& [frontend, entry] : state_.frontends.get_entries())
    unreported_frontends_.insert(frontend);
  load_model();
}

void AdminService::handle_request(const proto::AdminRequest& request) {
  const RequestId request_id = to_request_id(request.request_id());
  const proto::ConditionalRequest& conditional = request.conditional();
  const proto::AdminRequest& change = request.has_conditional() ? conditional.request() : request;
  if (!can_execute(change) || commits_.has_queued_write(conditional.key()) ||
      responses_.find_response(request_id) != nullptr) {
    return;
  }
  const auto [unstored, is_new] = unstored_requests_.try_emplace(request_id);
  if (!is_new) return;
  if (request.has_audit_entry()) unstored->second = request.audit_entry();
  if (request.has_conditional() &&
      state_.find_revision(conditional.key()) != conditional.mod_revision()) {
    return store_outcome(request_id,
                         make_error(ErrorCode::aborted, "the resource has changed; read it again"));
  }
  if (change.set_draining().is_draining()) return start_drain(request_id, change.set_draining());
  if (change.has_open_session()) return open_session(request_id, change.open_session());
  if (change.has_create_network()) {
    retired_vnis_.retire_damaged_network(change.create_network().vni());
    if (const Expected<void> status = retired_vnis_.check_vni(change.create_network()); !status) {
      if (!may_wait_for_growth(request_id)) {
        return store_outcome(request_id, make_unexpected(status.error()));
      }
      unstored_requests_.erase(request_id);
      return;
    }
  }
  Expected<Change> outcome = execute_request(change);
  if (!outcome && defer_refusal(request_id, outcome.error())) {
    unstored_requests_.erase(request_id);
    return;
  }
  store_outcome(request_id, std::move(outcome));
}

// A client repeats a sign-in that gets no answer, but not one that is refused.
void AdminService::open_session(const RequestId& request_id,
                                const proto::OpenSessionRequest& request) {
  std::optional<Expected<Change>> outcome;
  // Otherwise the handshake's keys may have been given to a session before.
  if (responses_.has_responses_after(request.sa_init_revision())) {
    outcome = session_admission_.poll_outcome(request);
  }
  if (outcome && !*outcome) {
    Error& refusal = outcome->error();
    if (defer_refusal(request_id, refusal) ||
        (refusal.code == ErrorCode::resource_exhausted && is_pool_recovering())) {
      outcome.reset();
    }
  }
  if (outcome) return store_outcome(request_id, std::move(*outcome));
  unstored_requests_.erase(request_id);
}

// The client of a sign-in has its own timeout, and does not wait for a late outcome.
void AdminService::handle_request(const IncarnationId& sender, const proto::AdminRequest& request) {
  if (!request.has_open_session() &&
      (!is_loaded_ || drain_planner_ ||
       unstored_requests_.contains(to_request_id(request.request_id())))) {
    proto::ControlMessage message;
    *message.mutable_admin_progress()->mutable_request_id() = request.request_id();
    transport_.send_message(sender, std::move(message));
  }
  handle_request(request);
}

void AdminService::handle_node_status(const proto::NodeStatus& status) {
  if (autoscaler_) autoscaler_->get_lifecycle().handle_node_status(status);
}

void AdminService::handle_frontend_status(const proto::FrontendStatus& status) {
  unreported_frontends_.erase(to_incarnation_id(status.frontend().incarnation()));
  reservations_.set_frontend_withdrawn(status.frontend(), status.is_unready());
  for (const auto& [vni, uid] : status.contested_networks()) suspend_network(vni, uid);
}

// The front end repeats its report until it sees the result.
void AdminService::suspend_network(Vni vni, NetworkUid uid) {
  const proto::NetworkRecord* network = state_.networks.find_record(vni);
  if (!is_loaded_ || drain_planner_ || network == nullptr || network->uid() != uid ||
      network->is_suspended() ||
      commits_.has_queued_write(state_.networks.get_condition(vni).key)) {
    return;
  }
  proto::AdminRequest request;
  proto::UpdateNetworkRequest& update = *request.mutable_update_network();
  update.mutable_network()->set_tenant(network->tenant());
  update.mutable_network()->set_name(network->name());
  update.mutable_network()->set_is_suspended(true);
  update.add_paths("is_suspended");
  if (Expected<Change> change = model_.execute_request(request)) {
    commits_.enqueue_change(std::move(*change));
  }
}

void AdminService::handle_load(const proto::NodeLoad& summary) {
  if (is_loaded_ && !drain_planner_) load_tracker_.handle_summary(summary, loop_.get_time());
}

// Nobody else creates or changes these records, and this object writes none until it has them all.
void AdminService::load_model() {
  repair_loop_.set_paused(true);
  load_job_.start_phases(model_.list_load_phases(/*tenant=*/""), [this] {
    is_loaded_ = true;
    session_admission_.set_paused(false);
    restorer_subscriptions_ = restore_overwritten_records(state_, commits_);
    repair_loop_.set_paused(false);
  });
}

void AdminService::load_tunnel(const proto::TunnelRecord& tunnel) {
  session_admission_.review_session(tunnel.index());
  if (!tunnel.is_deleted()) reservations_.load_tunnel(tunnel);
}

bool AdminService::can_execute(const proto::AdminRequest& request) const {
  if (request.has_open_session() && reservations_.get_pool().get_nodes().empty()) return false;
  return is_loaded_ && !drain_planner_ && unstored_requests_.size() < max_unstored_request_count &&
         (repair_loop_.is_converged() || !needs_capacity(request));
}

void AdminService::store_outcome(const RequestId& request_id, Expected<Change> outcome) {
  Change change = outcome ? std::move(*outcome) : Change();
  change.response = make_admin_response(request_id, outcome.map([](const Change&) {}));
  change.audit_entry = std::move(unstored_requests_[request_id]);
  if (change.audit_entry && !outcome) {
    change.audit_entry->set_error_code(change.response->error_code());
  }
  commits_.enqueue_change(std::move(change));
}

void AdminService::evaluate_pool() {
  std::erase_if(growth_deadlines_,
                [this](const auto& entry) { return entry.second + 1min < loop_.get_time(); });
  reservations_.set_wall_time(loop_.get_wall_time());
  if (autoscaler_) autoscaler_->get_lifecycle().advance_phases();
  if (!is_loaded_ || drain_planner_ || !repair_loop_.is_converged()) return;
  const bool is_load_known = load_tracker_.is_complete();
  if (is_load_known && reservations_.get_pool().get_options().placement == PlacementBasis::load) {
    rebalancer_.start_pass();
    failback_planner_.plan_batch();
  }
  if (!autoscaler_) return;
  const std::set<std::string> surplus_names = autoscaler_->resize_pool(is_load_known);
  if (surplus_names.empty()) return;
  plan_drain(surplus_names, CapacityCheck::enforce_with_load,
             [this, surplus_names](const Expected<void>& plan) {
               autoscaler_->finish_scale_in(surplus_names, plan.has_value());
             });
}

void AdminService::drain_lossy_nodes(const std::set<std::string>& names) {
  if (!is_loaded_ || drain_planner_) return;
  const auto is_settled = [this](const std::string& name) {
    return !commits_.has_queued_write(state_.node_settings.get_condition(name).key);
  };
  for (const auto& [name, entry] : state_.node_settings.get_entries()) {
    if (!entry.record.is_lossy() || names.contains(name) || !is_settled(name)) continue;
    log_info("node {node} returns to service: its links no longer lose more than the others", name);
    proto::SetDrainingRequest request;
    request.add_nodes(name);
    if (Expected<Change> change = undrain_nodes(request))
      commits_.enqueue_change(std::move(*change));
  }
  std::set<std::string> new_names;
  for (const std::string& name : names) {
    if (state_.node_settings.find_entry(name) == nullptr && is_settled(name) &&
        new_names.size() < max_drain_node_count) {
      new_names.insert(name);
    }
  }
  if (new_names.empty() || loop_.get_time() < next_lossy_drain_time_) return;
  plan_drain(new_names, CapacityCheck::enforce_without_reserve,
             [=, this](const Expected<void>& plan) {
               if (!plan) {
                 log_warning("the links of {nodes} lose packets, but {cause}",
                             fmt::format("{}", fmt::join(new_names, ", ")), plan.error().message);
                 next_lossy_drain_time_ = loop_.get_time() + lossy_drain_retry_delay;
                 if (autoscaler_) autoscaler_->request_growth(new_names.size());
                 return;
               }
               proto::NodeSettingsRecord settings;
               settings.set_is_draining(true);
               settings.set_is_lossy(true);
               Change change;
               for (const std::string& name : new_names) {
                 log_warning("draining node {node}: its links lose packets", name);
                 state_.node_settings.add_put(change.transaction, name, settings);
               }
               commits_.enqueue_change(std::move(change));
             });
}

// Nodes keep a predecessor's shares until each has had an interval to report its demand.
void AdminService::divide_shared_commitments() {
  if (!is_loaded_ || drain_planner_ ||
      !std::exchange(is_demand_known_, load_tracker_.is_complete())) {
    return;
  }
  share_publisher_.start_division([this] {
    if (!repair_loop_.is_converged()) return;
    for (Change& change : balance_shares(reservations_, planner_))
      commits_.enqueue_change(std::move(change));
    for (Change& change : fit_fallbacks_to_shares(reservations_, planner_))
      commits_.enqueue_change(std::move(change));
  });
}

// The settings are stored after the reassignments. A successor might not find the same plan in a
// full pool, so a drain counts only once all of its plan is stored.
void AdminService::plan_drain(const std::set<std::string>& names, CapacityCheck check,
                              std::function<void(Expected<void>)> on_completion) {
  auto store_plan = [this, on_completion = std::move(on_completion)](
                        Expected<std::vector<Change>> reassignments) {
    drain_planner_.reset();
    session_admission_.set_paused(false);
    repair_loop_.set_paused(false);
    if (!reassignments) return on_completion(make_unexpected(reassignments.error()));
    for (Change& change : *reassignments) commits_.enqueue_change(std::move(change));
    on_completion({});
  };
  repair_loop_.set_paused(true);
  session_admission_.set_paused(true);
  rebalancer_.cancel_pass();
  share_publisher_.cancel_division();
  drain_planner_.emplace(loop_, reservations_, planner_, names, check, std::move(store_plan));
}

void AdminService::start_drain(const RequestId& request_id,
                               const proto::SetDrainingRequest& request) {
  const auto names = get_node_names(request);
  if (!names) return store_outcome(request_id, make_unexpected(names.error()));
  plan_drain(*names, CapacityCheck::enforce, [=, this](const Expected<void>& plan) {
    store_outcome(request_id, finish_drain(*names, plan));
  });
}

Expected<Change> AdminService::finish_drain(const std::set<std::string>& names,
                                            const Expected<void>& plan) {
  if (!plan) {
    const bool is_growing = autoscaler_ && autoscaler_->request_growth(names.size());
    return make_error(plan.error().code, "{}{}", plan.error().message,
                      is_growing ? growth_notice : "");
  }
  if (autoscaler_) autoscaler_->get_lifecycle().release_nodes(names);
  proto::NodeSettingsRecord settings;
  settings.set_is_draining(true);
  Change change;
  for (const std::string& name : names)
    state_.node_settings.add_put(change.transaction, name, settings);
  return change;
}

Expected<Change> AdminService::execute_request(const proto::AdminRequest& request) {
  if (request.has_move_tunnel()) return move_tunnel(request.move_tunnel());
  if (request.has_set_draining()) return undrain_nodes(request.set_draining());
  if (request.has_create_network()) return create_network(request);
  if (request.has_delete_network()) return delete_network(request);
  return model_.execute_request(request);
}

Expected<Change> AdminService::create_network(proto::AdminRequest request) {
  // Front ends use zero for a network that carries no packet.
  request.mutable_create_network()->set_uid(random_.generate_integer<NetworkUid>() | 1U);
  return model_.execute_request(request);
}

Expected<Change> AdminService::delete_network(const proto::AdminRequest& request) {
  const QualifiedName name = to_qualified_name(request.delete_network());
  const Expected<Vni> vni = model_.get_catalog().find_vni(name);
  ASSIGN_OR_RETURN(Change change, model_.execute_request(request));
  if (vni) retired_vnis_.retire_vni(*vni, name.tenant, change);
  return change;
}

Expected<proto::AssignmentRecord> AdminService::reserve_capacity(
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints) {
  const bool is_update = reservations_.find_tunnel(tunnel.index()) != nullptr;
  auto assignment = admit_commitment(reservations_, planner_, tunnel, constraints,
                                     std::bind_front(&AdminService::request_capacity, this));
  if (assignment && is_update) repair_loop_.handle_capacity_release();
  return assignment;
}

Expected<void> AdminService::reserve_shared_capacity(const std::string& tenant,
                                                     const SharedCommitment& commitment) {
  return admit_shared_commitment(reservations_, tenant, commitment,
                                 std::bind_front(&AdminService::request_capacity, this));
}

void AdminService::release_capacity(TunnelIndex index) {
  reservations_.extract_tunnel(index);
  repair_loop_.handle_capacity_release();
}

Expected<Change> AdminService::move_tunnel(const proto::MoveTunnelRequest& request) {
  ASSIGN_OR_RETURN(const TunnelIndex index,
                   model_.get_catalog().find_tunnel_index(to_qualified_name(request.tunnel())));
  if (!request.node().empty()) RETURN_IF_ERROR(check_node_exists("to", request.node()));
  return planner_.move_tunnel(index, request.node());
}

Expected<Change> AdminService::undrain_nodes(const proto::SetDrainingRequest& request) {
  ASSIGN_OR_RETURN(const auto names, get_node_names(request));
  if (autoscaler_) autoscaler_->get_lifecycle().release_nodes(names);
  // It is a change of its own, because a transaction has room for one write for each node.
  commits_.enqueue_change(plan_awaited_nodes(state_, names));
  Change change;
  for (const std::string& name : names) {
    reservations_.set_draining(name, false);
    state_.node_settings.add_delete(change.transaction, name);
  }
  repair_loop_.handle_pool_change();
  return change;
}

Error AdminService::request_capacity(Error refusal, std::size_t node_count) {
  if (autoscaler_ && !is_awaiting_frontend_status() && autoscaler_->request_growth(node_count)) {
    refusal.code = ErrorCode::unavailable;
    refusal.message += growth_notice;
  }
  return refusal;
}

bool AdminService::is_pool_recovering() const {
  if (loop_.get_time() >= node_change_time_ + recovery_timeout) return false;
  std::set<std::string_view> active_names;
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (state_.is_owner_active(owner)) active_names.insert(entry.record.node().name());
  }
  return std::ranges::any_of(state_.expected_nodes.get_entries(), [&](const auto& entry) {
    return !active_names.contains(entry.first);
  });
}

bool AdminService::defer_refusal(const RequestId& request_id, Error& refusal) {
  if (refusal.code != ErrorCode::unavailable &&
      (refusal.code != ErrorCode::resource_exhausted || !is_awaiting_frontend_status())) {
    return false;
  }
  refusal.code = ErrorCode::resource_exhausted;
  return may_wait_for_growth(request_id);
}

bool AdminService::may_wait_for_growth(const RequestId& request_id) {
  const TimePoint current_time = loop_.get_time();
  return current_time <
         growth_deadlines_.try_emplace(request_id, current_time + growth_timeout).first->second;
}

bool AdminService::is_awaiting_frontend_status() const {
  return loop_.get_time() < start_time_ + growth_timeout &&
         std::ranges::any_of(unreported_frontends_, [this](const IncarnationId& frontend) {
           return state_.frontends.find_entry(frontend) != nullptr;
         });
}

Expected<std::set<std::string>> AdminService::get_node_names(
    const proto::SetDrainingRequest& request) {
  for (const std::string& name : request.nodes()) RETURN_IF_ERROR(check_node_exists("nodes", name));
  std::set<std::string> names(request.nodes().begin(), request.nodes().end());
  if (autoscaler_) RETURN_IF_ERROR(autoscaler_->get_lifecycle().check_not_stopping(names));
  return names;
}

// A node that was drained and then stopped has settings but no record.
Expected<void> AdminService::check_node_exists(std::string_view field,
                                               const std::string& name) const {
  if (reservations_.get_pool().is_draining(name)) return {};
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (entry.record.node().name() == name) return {};
  }
  return make_field_error(ErrorCode::not_found, field, "node '{}' does not exist", name);
}

}  // namespace ipsecgw
