#include "control_plane/scheduler/testing/test_control_plane.h"

#include "control_plane/store/activated_worker.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// A SignInAcceptor that stores only the handshake's source.
Expected<Transaction> create_session_with_peer(const ClusterState& state,
                                               const proto::TunnelRecord& tunnel,
                                               const proto::AssignmentRecord& /*assignment*/,
                                               const proto::ShardMessage& handshake) {
  if (!handshake.has_datagram()) return make_error(ErrorCode::invalid_argument, "no datagram");
  proto::SessionRecord session;
  *session.mutable_peer() = handshake.datagram().peer();
  Transaction transaction;
  state.sessions.add_put(transaction, tunnel.index(), session);
  return transaction;
}

}  // namespace

TestControlPlane::Controller::Controller(EventLoop& loop, MemoryStore& shared_store,
                                         MemoryNetwork& network, std::uint64_t seed,
                                         const PoolOptions& options)
    : TestController(loop, shared_store, network, seed), standby(context, options) {
  transport->set_message_handler(
      [this](const Member& sender, const proto::ControlMessage& message) {
        client.handle_message(sender, message);
        if (shard_handler && message.has_shard_message()) shard_handler(message.shard_message());
        if (service && message.has_admin_request())
          service->handle_request(sender.incarnation, message.admin_request());
      });
}

TestControlPlane::TestControlPlane(EventLoop& loop, const PoolOptions& options,
                                   Provisioner* provisioner)
    : observer_(loop, store_, network_, /*seed=*/controller_count),
      shard_timer_(loop),
      status_timer_(loop) {
  for (std::size_t index = 0; index < controller_count; ++index) {
    Controller& controller = controllers_.emplace_back(loop, store_, network_, index, options);
    // Its first takeover finds a warm model on controllers 1 and 2. Any other one is cold.
    controller.standby.set_standby(index > 0);
    const auto start_service = [=, this, &controller](std::uint32_t key, const auto* /*previous*/,
                                                      const auto* current) {
      const IncarnationId holder = to_incarnation_id(current->record.holder());
      if (key != scheduler_lease_index ||
          holder != controller.transport->get_local_member().incarnation) {
        return;
      }
      const Lease lease{current->record.epoch(), controller.state.leases.get_condition(key)};
      controller.context.loop.post_task(scope_.bind_callback([=, this, &controller] {
        controller.service.emplace(
            controller.context, lease, controller.standby, controller.client.get_responses(),
            provisioner, std::bind_front(create_session_with_peer, std::cref(controller.state)));
        status_timer_.start_once(75ms, [this] { send_frontend_statuses(); });
      }));
    };
    subscriptions_.push_back(controller.state.leases.add_listener(start_service));
    subscriptions_.push_back(controller.state.frontends.add_listener([this, &loop](const auto&...) {
      loop.post_task(scope_.bind_callback([this] { send_frontend_statuses(); }));
    }));
  }
  const auto mark_changed = [this](TunnelIndex index, const auto*... /*entries*/) {
    changed_tunnels_.insert(index);
    schedule_reconciliation();
  };
  subscriptions_.push_back(get_state().tunnels.add_listener(mark_changed));
  subscriptions_.push_back(get_state().assignments.add_listener(mark_changed));
  elect_scheduler(0);
}

void TestControlPlane::elect_scheduler(std::size_t controller_index) {
  const Member& member = get_controller(controller_index).transport->get_local_member();
  proto::LeaseRecord lease;
  *lease.mutable_holder() = to_proto(member.incarnation);
  lease.set_epoch(++lease_epoch_);
  put_record(&ClusterState::leases, scheduler_lease_index, lease);
}

OwnerId TestControlPlane::add_node(const TestNodeOptions& options) {
  const OwnerId owner = OwnerId::generate(observer_.random);
  proto::NodeRecord& record = node_records_[owner];
  record.set_state(proto::OWNER_STATE_ACTIVE);
  proto::NodeDescriptor& node = *record.mutable_node();
  *node.mutable_incarnation() = to_proto(IncarnationId::generate(observer_.random));
  node.set_name(options.name);
  node.set_failure_domain(options.failure_domain.empty() ? options.name : options.failure_domain);
  node.set_rack(options.rack);
  node.mutable_capacity()->set_bits_per_second(options.capacity.bits_per_second);
  node.mutable_capacity()->set_packets_per_second(options.capacity.packets_per_second);
  if (options.cost_model) *node.mutable_cost_model() = *options.cost_model;
  while (node.workers_size() < options.worker_count) node.add_workers();
  put_record(&ClusterState::nodes, owner, record);
  if (options.frontend_capacity) add_frontend("pool", *options.frontend_capacity, &node);
  return owner;
}

void TestControlPlane::fail_node(const OwnerId& owner) {
  proto::NodeRecord& record = node_records_.at(owner);
  record.set_state(proto::OWNER_STATE_FAILED);
  put_record(&ClusterState::nodes, owner, record);
}

void TestControlPlane::remove_node(const OwnerId& owner) {
  Transaction transaction;
  const IncarnationId frontend = to_incarnation_id(node_records_[owner].node().incarnation());
  if (get_state().frontends.find_entry(frontend) != nullptr)
    get_state().frontends.add_delete(transaction, frontend);
  node_records_.erase(owner);
  get_state().nodes.add_delete(transaction, owner);
  store_.apply_transaction({.writes = std::move(transaction.writes)});
}

void TestControlPlane::add_frontend(const std::string& group, const Rate& capacity,
                                    const proto::NodeDescriptor* node, const std::string& name) {
  const auto incarnation = node != nullptr ? to_incarnation_id(node->incarnation())
                                           : IncarnationId::generate(observer_.random);
  proto::FrontendRecord record;
  *record.mutable_incarnation() = to_proto(incarnation);
  record.set_name(name.empty() ? incarnation.to_string() : name);
  record.set_failure_domain(record.name());
  if (node != nullptr) {
    record.set_name("frontend" + node->name().substr(node->name().find('-')));
    record.set_failure_domain(node->failure_domain());
  }
  record.mutable_group()->set_name(group);
  record.mutable_capacity()->set_bits_per_second(capacity.bits_per_second);
  record.mutable_capacity()->set_packets_per_second(capacity.packets_per_second);
  put_record(&ClusterState::frontends, incarnation, record);
}

void TestControlPlane::remove_frontend(const std::string& name) {
  Transaction transaction;
  for (const auto& [incarnation, entry] : get_state().frontends.get_entries()) {
    if (entry.record.name() == name) get_state().frontends.add_delete(transaction, incarnation);
  }
  store_.apply_transaction({.writes = std::move(transaction.writes)});
}

void TestControlPlane::add_frontend_traffic(const std::string& group, std::uint64_t byte_count) {
  const std::vector<IncarnationId> members = get_state().list_group_frontends(group);
  for (const IncarnationId& member : members) {
    steered_byte_counts_[member] += byte_count / members.size();
  }
  send_frontend_statuses();
}

void TestControlPlane::set_withdrawn_frontends(std::set<IncarnationId> frontends) {
  withdrawn_frontends_ = std::move(frontends);
  send_frontend_statuses();
}

void TestControlPlane::send_frontend_statuses() {
  for (const auto& [incarnation, entry] : get_state().frontends.get_entries()) {
    proto::FrontendStatus status;
    *status.mutable_frontend() = entry.record;
    status.set_steered_byte_count(steered_byte_counts_[incarnation]);
    status.set_is_unready(withdrawn_frontends_.contains(incarnation));
    for (Controller& controller : controllers_) {
      if (controller.service) controller.service->handle_frontend_status(status);
    }
  }
}

void TestControlPlane::set_shards_paused(bool is_paused) {
  are_shards_paused_ = is_paused;
  schedule_reconciliation();
}

void TestControlPlane::schedule_reconciliation() {
  if (shard_timer_.is_pending() || changed_tunnels_.empty()) return;
  shard_timer_.start_once(10ms, [this] {
    if (are_shards_paused_) return;
    for (const TunnelIndex index : std::exchange(changed_tunnels_, {})) reconcile_tunnel(index);
    schedule_reconciliation();
  });
}

void TestControlPlane::reconcile_tunnel(TunnelIndex index) {
  const ClusterState& state = get_state();
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  if (tunnel == nullptr || state.tunnels.get_damaged_keys().contains(index)) return;
  Transaction transaction;
  if (tunnel->is_deleted()) {
    state.tunnels.add_delete(transaction, index);
    state.assignments.add_delete(transaction, index);
    state.placements.add_delete(transaction, index);
    state.sessions.add_delete(transaction, index);
  } else {
    const WorkerId target = to_worker_id(state.assignments.find_record(index)->worker());
    const proto::PlacementRecord* previous = state.placements.find_record(index);
    proto::PlacementRecord placement =
        find_activated_worker(previous) == target
            ? *previous
            : create_next_placement(previous, target, state.get_revision());
    activate_placement(placement, state, observer_.context.loop.get_wall_time());
    state.placements.add_put(transaction, index, placement);
  }
  if (!store_.apply_transaction(transaction)) changed_tunnels_.insert(index);
}

}  // namespace ipsecgw
