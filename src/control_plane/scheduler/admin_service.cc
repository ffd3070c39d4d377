#include "control_plane/scheduler/admin_service.h"

#include "control_plane/store/route_edits.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// Bounds the backlog while the store is slow or down.
constexpr std::size_t max_unstored_request_count = 4096;
// How long a request waits for a new node or a retired VNI. It must end before
// AdminClient::request_timeout.
constexpr Duration growth_timeout = 3s;
constexpr Duration growth_deadline_retention = 1min;
// Each repeat of an endpoint's deletion closes this many of its sessions. All in one task would
// outlast the scheduler's lease.
constexpr std::size_t max_closed_session_count = 1024;

const proto::AdminRequest& get_change(const proto::AdminRequest& request) {
  return request.has_conditional() ? request.conditional().request() : request;
}

// Returns the VNI if store_key is a key of networks or route_edits.
std::optional<Vni> parse_network_key(const ClusterState& state, const std::string& store_key) {
  for (const std::string& prefix : {state.networks.get_prefix(), state.route_edits.get_prefix()}) {
    Vni vni = 0;
    if (store_key.starts_with(prefix) && parse_key(store_key.substr(prefix.size()), vni))
      return vni;
  }
  return std::nullopt;
}

bool has_queued_write(const CommitQueue& commits, const ClusterState& state,
                      const std::string& store_key) {
  const std::optional<Vni> vni = parse_network_key(state, store_key);
  if (!vni) return commits.has_queued_write(store_key);
  return commits.has_queued_write(state.networks.get_condition(*vni).key) ||
         commits.has_queued_write(state.route_edits.get_condition(*vni).key);
}

// A condition on a network's key also requires that it has no route edits. For a condition on
// their key, see hash_network().
bool is_condition_met(const ClusterState& state, const proto::ConditionalRequest& conditional) {
  if (const std::optional<Vni> vni = parse_network_key(state, conditional.key())) {
    const StoreCondition edits = state.route_edits.get_condition(*vni);
    if (conditional.key() == edits.key) {
      const Stored<proto::NetworkRecord>* network = state.find_edited_network(*vni);
      return network != nullptr && hash_network(network->record) == conditional.mod_revision();
    }
    if (edits.mod_revision != 0) return false;
  }
  return state.find_revision(conditional.key()) == conditional.mod_revision();
}

bool needs_capacity(const proto::AdminRequest& request) {
  return request.has_create_tunnel() || request.has_update_tunnel() || request.has_move_tunnel() ||
         request.has_open_session() || request.set_draining().is_draining() ||
         request.has_update_tenant() || request.has_create_tenant();
}

}  // namespace

AdminService::AdminService(ControllerContext& context, const Lease& lease,
                           SchedulerStandby& standby, const ResponseIndex& responses,
                           Provisioner* provisioner, SignInAcceptor accept_sign_in)
    : loop_(context.loop),
      transport_(context.transport),
      random_(context.random),
      state_(context.state),
      responses_(responses),
      commits_(context, lease),
      standby_(standby),
      session_admission_(context, resources_, commits_, std::move(accept_sign_in)),
      pool_manager_(context, *model_, commits_, provisioner) {
  response_subscription_ = state_.scheduler_commits.add_listener(
      [this](std::uint32_t /*key*/, const auto* /*previous*/, const auto* current) {
        if (current == nullptr) return;
        for (const proto::AdminResponse& response : current->record.responses())
          unstored_requests_.erase(to_request_id(response.request_id()));
      });
  for (const auto& [frontend, entry] : state_.frontends.get_entries())
    unreported_frontends_.insert(frontend);
  expiry_timer_.start_periodic(growth_deadline_retention / 4, [this] {
    std::erase_if(growth_deadlines_, [this](const auto& entry) {
      return entry.second + growth_deadline_retention < loop_.get_time();
    });
    if (model_->is_loaded())
      retained_service_addresses_.release_expired_addresses(loop_.get_time());
  });
  model_->take_over({.on_node_change = [this] { pool_manager_.handle_node_change(); },
                     .on_capacity_release = [this] { pool_manager_.handle_capacity_release(); },
                     .handle_shortage = std::bind_front(&AdminService::request_capacity, this),
                     .on_implied_change = std::bind_front(&CommitQueue::enqueue_change, &commits_),
                     .on_loaded = [this] { handle_model_load(); }});
}

void AdminService::handle_model_load() {
  session_admission_.start_closing();
  restorer_subscriptions_ = restore_overwritten_records(state_, commits_);
  pool_manager_.handle_model_load();
}

// The client of a sign-in has its own timeout, and does not wait for a late outcome.
void AdminService::handle_request(const IncarnationId& sender, const proto::AdminRequest& request) {
  if (!request.has_open_session() &&
      (!model_->is_loaded() || pool_manager_.get_drains().is_running() ||
       get_change(request).has_delete_endpoint() ||
       unstored_requests_.contains(to_request_id(request.request_id())))) {
    proto::ControlMessage message;
    *message.mutable_admin_progress()->mutable_request_id() = request.request_id();
    transport_.send_message(sender, std::move(message));
  }
  handle_request(request);
}

void AdminService::handle_request(const proto::AdminRequest& request) {
  const RequestId request_id = to_request_id(request.request_id());
  const proto::ConditionalRequest& conditional = request.conditional();
  const proto::AdminRequest& change = get_change(request);
  if (!can_execute(change) || has_queued_write(commits_, state_, conditional.key()) ||
      responses_.find_response(request_id) != nullptr) {
    return;
  }
  const auto [unstored, is_new] = unstored_requests_.try_emplace(request_id);
  if (!is_new) return;
  if (request.has_audit_entry()) unstored->second = request.audit_entry();

  if (request.has_conditional() && !is_condition_met(state_, conditional)) {
    store_outcome(request_id,
                  make_error(ErrorCode::aborted, "the resource has changed; read it again"));
  } else if (change.set_draining().is_draining()) {
    // A drain completes in a later task, and every other request at once.
    pool_manager_.get_drains().drain_nodes(
        change.set_draining(), std::bind_front(&AdminService::store_outcome, this, request_id));
  } else if (std::optional<Expected<Change>> outcome = poll_outcome(request_id, change)) {
    if (request.has_open_session()) waiting_sign_ins_.remove_request(request);
    store_outcome(request_id, std::move(*outcome));
  } else {
    if (request.has_open_session()) waiting_sign_ins_.add_request(request);
    unstored_requests_.erase(request_id);
  }
}

void AdminService::handle_probe_answer(const proto::SessionProbeAnswer& answer) {
  session_admission_.handle_probe_answer(answer);
  waiting_sign_ins_.handle_probe_answer(answer);
}

bool AdminService::can_execute(const proto::AdminRequest& request) const {
  if (request.has_open_session() && get_reservations().get_pool().get_nodes().empty()) return false;
  return model_->is_loaded() &&
         !(request.has_set_draining() && pool_manager_.get_drains().is_running()) &&
         unstored_requests_.size() < max_unstored_request_count &&
         (pool_manager_.is_converged() || !needs_capacity(request));
}

std::optional<Expected<Change>> AdminService::poll_outcome(const RequestId& request_id,
                                                           const proto::AdminRequest& request) {
  if (request.has_open_session()) return poll_sign_in(request_id, request.open_session());
  if (request.has_create_network()) {
    retired_vnis_.retire_damaged_network(request.create_network().vni());
    if (const Expected<void> status = retired_vnis_.check_vni(request.create_network()); !status) {
      if (may_wait_for_growth(request_id)) return std::nullopt;
      return make_unexpected(status.error());
    }
  }
  if (request.has_delete_endpoint() &&
      (commits_.count_batches() > max_closed_session_count / CommitQueue::max_write_count ||
       resources_.close_endpoint_sessions(request, max_closed_session_count))) {
    return std::nullopt;
  }
  Expected<Change> outcome = execute_request(request);
  if (!outcome && defer_refusal(request_id, outcome.error())) return std::nullopt;
  return outcome;
}

// A client repeats a sign-in that gets no answer, but not one that is refused.
std::optional<Expected<Change>> AdminService::poll_sign_in(
    const RequestId& request_id, const proto::OpenSessionRequest& request) {
  // Otherwise the handshake's keys may have been given to a session before.
  if (!responses_.has_responses_after(request.sa_init_revision())) return std::nullopt;
  std::optional<Expected<Change>> outcome = session_admission_.poll_outcome(request);
  if (!outcome || *outcome) return outcome;
  Error& refusal = outcome->error();
  if (defer_refusal(request_id, refusal) ||
      (refusal.code == ErrorCode::resource_exhausted && pool_manager_.is_recovering())) {
    return std::nullopt;
  }
  return outcome;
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

Expected<Change> AdminService::execute_request(const proto::AdminRequest& request) {
  if (request.has_move_tunnel()) return move_tunnel(request.move_tunnel());
  if (request.has_set_draining())
    return pool_manager_.get_drains().undrain_nodes(request.set_draining());
  if (request.has_grow_pool()) {
    const proto::PoolGrowthRequest& growth = request.grow_pool();
    if (pool_manager_.request_growth({growth.node_count(), growth.needs_frontend()}))
      return Change();
    return make_error(ErrorCode::resource_exhausted, "the autoscaler can start no further machine");
  }
  if (request.has_create_network()) return create_network(request);
  if (request.has_delete_network()) return delete_network(request);
  if (request.has_change_routes()) return route_edit_merger_.change_routes(request.change_routes());
  return resources_.execute_request(request);
}

Expected<Change> AdminService::create_network(proto::AdminRequest request) {
  // Front ends use zero for a network that carries no packet.
  request.mutable_create_network()->set_uid(random_.generate_integer<NetworkUid>() | 1U);
  return resources_.execute_request(request);
}

Expected<Change> AdminService::delete_network(const proto::AdminRequest& request) {
  const QualifiedName name = to_qualified_name(request.delete_network());
  const Expected<Vni> vni = resources_.get_catalog().find_vni(name);
  ASSIGN_OR_RETURN(Change change, resources_.execute_request(request));
  if (vni) retired_vnis_.retire_vni(*vni, name.tenant, change);
  return change;
}

Expected<Change> AdminService::move_tunnel(const proto::MoveTunnelRequest& request) {
  ASSIGN_OR_RETURN(const TunnelIndex index,
                   resources_.get_catalog().find_tunnel_index(to_qualified_name(request.tunnel())));
  if (!request.node().empty())
    RETURN_IF_ERROR(pool_manager_.get_drains().check_node_exists("to", request.node()));
  return model_->move_tunnel(index, request.node());
}

void AdminService::handle_frontend_status(const proto::FrontendStatus& status) {
  unreported_frontends_.erase(to_incarnation_id(status.frontend().incarnation()));
  model_->get_reservations().set_frontend_withdrawn(status.frontend(), status.is_unready());
  pool_manager_.handle_frontend_status(status);
  for (const auto& [vni, uid] : status.contested_networks()) suspend_network(vni, uid);
}

// The front end repeats its report until it sees the result.
void AdminService::suspend_network(Vni vni, NetworkUid uid) {
  const proto::NetworkRecord* network = state_.networks.find_record(vni);
  if (!model_->is_loaded() || network == nullptr || network->uid() != uid ||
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
  if (Expected<Change> change = resources_.execute_request(request)) {
    commits_.enqueue_change(std::move(*change));
  }
}

Error AdminService::request_capacity(Error refusal, const Shortage& shortage) {
  if (!is_awaiting_frontend_status() && pool_manager_.request_growth(shortage)) {
    refusal.code = ErrorCode::unavailable;
    refusal.message += Autoscaler::growth_notice;
  }
  return refusal;
}

bool AdminService::awaits_drain(const Error& refusal) const {
  const DrainManager& drains = pool_manager_.get_drains();
  if (refusal.code == ErrorCode::resource_exhausted || refusal.code == ErrorCode::unavailable)
    return drains.is_running();
  // A default quota ends at the free capacity, and no tunnel moves to a draining node.
  return drains.is_planning() && (refusal.code == ErrorCode::quota_exceeded ||
                                  refusal.code == ErrorCode::failed_precondition);
}

bool AdminService::defer_refusal(const RequestId& request_id, Error& refusal) {
  if (awaits_drain(refusal)) return true;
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

}  // namespace ipsecgw
