#include "data_plane/node/node_agent.h"

#include <set>

#include "shared/capacity/capacity_override.h"
#include "shared/common/liveness_timings.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The status interval of an owner that is not yet active, which bounds the time to join, and of a
// witness that reports an owner, which a new scheduler must learn quickly.
constexpr Duration urgent_status_interval = 50ms;
// Groups the demand reports of all workers.
constexpr Duration demand_report_delay = 10ms;
// A worker that hangs must not keep the node in its generation.
constexpr Duration worker_stop_timeout = 500ms;

}  // namespace

NodeAgent::NodeAgent(EventLoop& loop, Transport& transport, RandomSource& random,
                     proto::NodeDescriptor descriptor, Duration failure_timeout,
                     std::vector<HostBinding<WorkerHost>> workers, HostBinding<WitnessHost> witness,
                     PortProber probe_port, const std::string& saved_counts)
    : loop_(loop),
      transport_(transport),
      random_(random),
      descriptor_(std::move(descriptor)),
      failure_timeout_(failure_timeout),
      status_interval_(LivenessTimings(failure_timeout).node_status_interval),
      workers_(std::move(workers)),
      witness_(std::move(witness)),
      traffic_(loop, transport, saved_counts),
      crash_detector_(loop, std::move(probe_port), failure_timeout, [this] { send_node_status(); }),
      status_timer_(loop) {
  for (const HostBinding<WorkerHost>& worker : workers_) {
    worker.host->set_report_handler(bind_to_loop<WorkerReport>(
        loop_, scope_, [this](WorkerReport report) { handle_worker_report(std::move(report)); }));
  }
  witness_.host->set_report_handler(bind_to_loop<WitnessReport>(
      loop_, scope_, [this](WitnessReport report) { handle_witness_report(std::move(report)); }));
  transport_.set_message_handler(
      scope_.bind_callback([this](const Member& sender, const proto::ControlMessage& message) {
        handle_message(sender, message);
      }));
  start_owner();
}

void NodeAgent::stop_node(std::function<void(const std::string& counts)> callback) {
  if (std::exchange(is_stopping_, true)) return;
  const auto finish_stop = [this, callback = std::move(callback)] {
    callback(traffic_.take_counts());
  };
  stop_timer_.start_once(worker_stop_timeout, finish_stop);
  const auto collect_last_traffic =
      bind_to_loop<TrafficBatch>(loop_, scope_, [this, finish_stop](const TrafficBatch& batch) {
        collect_traffic(batch);
        if (++stopped_worker_count_ == workers_.size()) stop_timer_.start_once(0s, finish_stop);
      });
  for (const HostBinding<WorkerHost>& worker : workers_) {
    worker.post_task([host = worker.host, collect_last_traffic] {
      TrafficBatch batch = host->take_all_traffic();
      host->stop_owner();
      collect_last_traffic(std::move(batch));
    });
  }
}

void NodeAgent::start_owner() {
  owner_ = {.id = OwnerId::generate(random_),
            .worker_healths = std::vector<LedgerHealth>(workers_.size())};
  traffic_.start_owner(owner_.id);
  send_node_status();
}

void NodeAgent::replace_failed_owner() {
  log_warning("owner {owner} of node {node} is marked failed: wiping its keys and rejoining",
              owner_.id.to_string(), descriptor_.name());
  for (const HostBinding<WorkerHost>& worker : workers_) {
    worker.post_task([host = worker.host] { host->stop_owner(); });
  }
  traffic_.discard_latest_counts();
  has_former_owner_ |= owner_.state != proto::OWNER_STATE_UNSPECIFIED;
  start_owner();
}

void NodeAgent::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (is_stopping_) return;  // A directive would start the stopped owner again.
  if (message.has_node_directive()) {
    handle_directive(sender.incarnation, message.node_directive());
  } else if (message.has_tunnel_commands()) {
    record_history_mark(sender.incarnation, message.tunnel_commands().history_mark());
    handle_commands(sender.incarnation, message.tunnel_commands());
    failover_.handle_failures(message.tunnel_commands().failed_owners());
    failover_.add_new_frontends(message.tunnel_commands().new_frontends());
  } else if (message.has_route_table_update()) {
    for (const auto& [controller, commands] :
         route_cache_.apply_update(message.route_table_update())) {
      handle_commands(controller, commands);
    }
  } else if (message.has_host_packets()) {
    pass_host_packets_to_workers(sender, message.host_packets());
  } else if (message.has_node_shares()) {
    // A deposed scheduler keeps sending them until it reaches the store.
    if (sender.incarnation == scheduler_) handle_shares(message.node_shares());
  } else if (message.has_seal_request()) {
    handle_seal_request(sender.incarnation, message.seal_request());
  } else if (message.has_port_probe_request()) {
    crash_detector_.handle_request(message.port_probe_request());
  } else if (message.has_traffic_request()) {
    traffic_.handle_request(sender.incarnation, message.traffic_request());
  }
}

void NodeAgent::handle_directive(const IncarnationId& scheduler,
                                 const proto::NodeDirective& directive) {
  if (to_owner_id(directive.owner()) != owner_.id ||
      directive.revision() < owner_.directive_revision) {
    return;
  }
  scheduler_ = scheduler;
  traffic_.set_scheduler(scheduler);
  const bool is_newer =
      std::exchange(owner_.directive_revision, directive.revision()) < directive.revision();
  const auto shared_directive = std::make_shared<const proto::NodeDirective>(directive);
  witness_.post_task(
      [host = witness_.host, shared_directive] { host->handle_directive(*shared_directive); });

  if (!directive.has_record() && owner_.state == proto::OWNER_STATE_UNSPECIFIED) {
    if (is_newer) send_node_status();  // The scheduler admits the owner on this status.
    return;
  }
  const proto::OwnerState state = directive.record().state();
  if (!directive.has_record() || state >= proto::OWNER_STATE_FAILED) return replace_failed_owner();

  if (std::exchange(owner_.state, state) != state && state == proto::OWNER_STATE_ACTIVE) {
    log_info("node {node} is active as owner {owner}", descriptor_.name(), owner_.id.to_string());
  }
  owner_.witness_selector.handle_directive(directive);
  owner_.worker_directive = directive;
  owner_.worker_directive.clear_witness_directory();
  std::ignore = update_witness_plan();
  send_worker_directive();
}

bool NodeAgent::update_witness_plan() {
  std::set<std::uint64_t> generations;
  std::set<IncarnationId> silent_witnesses;
  for (const LedgerHealth& health : owner_.worker_healths) {
    generations.insert(health.settled_witness_generation);
    silent_witnesses.insert(health.silent_witnesses.begin(), health.silent_witnesses.end());
  }
  return owner_.witness_selector.update_plan(generations.size() == 1 ? *generations.begin() : 0,
                                             silent_witnesses, failure_timeout_, loop_.get_time());
}

void NodeAgent::send_worker_directive() {
  *owner_.worker_directive.mutable_witness_plan() = owner_.witness_selector.get_plan();
  const auto directive = std::make_shared<const proto::NodeDirective>(owner_.worker_directive);
  for (const HostBinding<WorkerHost>& worker : workers_) {
    worker.post_task([host = worker.host, directive] { host->set_directive(directive); });
  }
}

template <typename Command>
bool NodeAgent::accept_command(const IncarnationId& controller, const Command& command) {
  shard_holders_[get_shard_index(command.tunnel_index())] = controller;
  const WorkerId worker = to_worker_id(command.worker());
  return worker.owner == owner_.id && worker.index < workers_.size();
}

void NodeAgent::handle_commands(const IncarnationId& controller,
                                const proto::TunnelCommands& commands) {
  std::map<WorkerIndex, WorkerCommands> batches;
  StandbyCopies& copies = owner_.standby_copies;
  proto::ControlMessage answer;
  // The sender of a wipe may have lost the shard, whose holder then sends the copy again.
  proto::ControlMessage wipes;
  for (const proto::AcquireCommand& command : commands.standbys()) {
    if (!accept_command(controller, command)) continue;
    if (std::optional<SharedRoutes> routes =
            route_cache_.fetch_routes(controller, command.spec())) {
      const std::size_t previous_count = copies.get_count();
      copies.apply_command(command, std::move(*routes));
      proto::TunnelStatus status = copies.get_status(command);
      // A shard would answer the refusal of its wipe with the same wipe.
      const bool has_copy = status.sa_set_version() != 0 || !status.proposed_record_ids().empty();
      if (!command.has_sa_set() && has_copy) continue;
      proto::ControlMessage& message = copies.get_count() < previous_count ? wipes : answer;
      *message.mutable_tunnel_statuses()->add_standbys() = std::move(status);
    }
  }
  if (wipes.has_tunnel_statuses()) transport_.send_to_controllers(wipes);
  for (const proto::AcquireCommand& command : commands.acquires()) {
    if (!accept_command(controller, command)) continue;
    if (std::optional<SharedRoutes> routes = route_cache_.resolve_routes(controller, command)) {
      auto& acquires = batches[command.worker().index()].acquires;
      acquires.push_back({command, std::move(*routes)});
      copies.add_sa_sets(acquires.back().command);
    }
  }
  if (commands.requests_inventory()) {
    *answer.mutable_tunnel_statuses()->mutable_inventory() =
        owner_.inventory.list_tenures(owner_.id);
  }
  if (answer.has_tunnel_statuses()) transport_.send_message(controller, std::move(answer));
  for (const proto::DiscardCommand& command : commands.discards()) {
    if (!accept_command(controller, command)) continue;
    batches[command.worker().index()].discards.push_back(command);
  }
  for (const proto::RecordRequest& request : commands.record_requests()) {
    const WorkerId worker = to_worker_id(request.worker());
    if (worker.owner != owner_.id || worker.index >= workers_.size()) continue;
    batches[worker.index].record_requests.push_back(request);
  }
  for (auto& [worker_index, batch] : batches) {
    const HostBinding<WorkerHost>& worker = workers_[worker_index];
    const auto shared_batch = std::make_shared<WorkerCommands>(std::move(batch));
    worker.post_task([host = worker.host, shared_batch] { host->queue_commands(shared_batch); });
  }
}

// A new controller gets the present mark before one of its own store's history can replace it.
void NodeAgent::record_history_mark(const IncarnationId& controller,
                                    const proto::HistoryMark& mark) {
  if (mark.revision() <= history_mark_.revision()) return;
  if (informed_controllers_.insert(controller).second) send_node_status();
  history_mark_ = mark;
}

void NodeAgent::handle_seal_request(const IncarnationId& controller,
                                    const proto::SealRequest& request) {
  auto send_response = bind_to_loop<proto::SealResponse>(
      loop_, scope_, [this, controller](proto::SealResponse response) {
        proto::ControlMessage message;
        *message.mutable_seal_response() = std::move(response);
        transport_.send_message(controller, std::move(message));
      });
  witness_.post_task([host = witness_.host, owner = to_owner_id(request.owner()), send_response] {
    send_response(host->seal_ledger(owner));
  });
}

void NodeAgent::handle_worker_report(WorkerReport report) {
  if (report.worker.owner != owner_.id) return;
  if (report.ledger_health.is_sealed) return replace_failed_owner();
  for (const ReceivedPoll& poll : report.polls) failover_.handle_poll(report.worker.index, poll);
  collect_traffic(report.traffic);
  send_tunnel_statuses(std::move(report.statuses));
  send_host_packets(std::move(report.host_packets));
  if (report.load) {
    const auto factor =
        correctors_[report.worker.index].add_report(report.load->utilization(), report.totals);
    if (factor && descriptor_.has_cost_model()) lower_capacity(*factor);
    collect_load(report.worker.index, std::move(*report.load));
  }
  if (report.demand) collect_demand(report.worker.index, std::move(*report.demand));
  LedgerHealth& health = owner_.worker_healths[report.worker.index];
  if (health == report.ledger_health) return;
  health = std::move(report.ledger_health);
  send_node_status();
}

void NodeAgent::handle_witness_report(WitnessReport report) {
  const bool is_urgent = report.silent_owners != witness_report_.silent_owners ||
                         report.ledger_locations != witness_report_.ledger_locations;
  witness_report_ = std::move(report);
  if (is_urgent) send_node_status();
}

void NodeAgent::send_node_status() {
  if (owner_.worker_directive.has_record() && !is_stopping_ && update_witness_plan()) {
    send_worker_directive();
  }
  proto::ControlMessage message;
  proto::NodeStatus& status = *message.mutable_node_status();
  *status.mutable_node() = descriptor_;
  *status.mutable_owner() = to_proto(owner_.id);
  status.set_directive_revision(owner_.directive_revision);
  status.set_sequence_number(++status_count_);
  *status.mutable_history_mark() = history_mark_;
  status.set_tenure_digest(owner_.inventory.get_digest());
  status.set_has_former_owner(has_former_owner_);
  owner_.has_reported_traffic = traffic_.has_unstored_traffic();
  status.set_has_unstored_traffic(owner_.has_reported_traffic);

  std::set<std::string> responsive_groups;
  for (const LedgerHealth& health : owner_.worker_healths) {
    if (const GroupNames& groups = health.responsive_frontend_groups)
      responsive_groups.insert(groups->begin(), groups->end());
  }
  owner_.witness_selector.complete_status(status);
  witness_report_.add_locations(*status.mutable_ledger_locations());
  for (const std::string& group : responsive_groups) status.add_responsive_frontend_groups(group);
  std::set<OwnerId> silent_owners = crash_detector_.get_crashed_owners();
  silent_owners.insert(witness_report_.silent_owners.begin(), witness_report_.silent_owners.end());
  for (const OwnerId& id : silent_owners) *status.add_silent_owners() = to_proto(id);
  for (const OwnerId& id : witness_report_.witnessed_owners) {
    *status.add_witnessed_owners() = to_proto(id);
  }
  if (can_join_ || owner_.state != proto::OWNER_STATE_UNSPECIFIED) {
    transport_.send_to_controllers(message);
  }
  send_load();
  report_standby_copies();

  const bool is_urgent = owner_.state != proto::OWNER_STATE_ACTIVE || !silent_owners.empty();
  status_timer_.start_once(
      is_urgent ? std::min(status_interval_, urgent_status_interval) : status_interval_,
      [this] { send_node_status(); });
}

void NodeAgent::report_standby_copies() {
  if (owner_.standby_copies.get_count() == 0) return;
  proto::ControlMessage message;
  owner_.standby_copies.report_next_copies(*message.mutable_tunnel_statuses());
  transport_.send_to_controllers(message);
}

void NodeAgent::collect_load(WorkerIndex index, proto::WorkerLoad load) {
  owner_.unsent_loads[index] = std::move(load);
  // Otherwise the next status precedes the next summary, and this one shares its write.
  if (status_interval_ >= LoadMeter::interval) send_load();
}

// The cause may be temporary, and a worker below its capacity cannot see that it has ended.
void NodeAgent::lower_capacity(double factor) {
  constexpr Duration correction_lifetime = 1h;
  constexpr float min_capacity_ratio = 0.25;
  proto::CostModel model = descriptor_.cost_model();
  const float calibrated_share = calibrated_descriptor_.cost_model().cpu_share();
  model.set_cpu_share(std::max(model.cpu_share() * static_cast<float>(factor),
                               calibrated_share * min_capacity_ratio));
  log_warning(
      "a worker of node {node} loses packets below its capacity, which is now {percent}% of the "
      "calibrated one",
      descriptor_.name(), std::lround(100 * model.cpu_share() / calibrated_share));
  advertise_capacity(model, workers_.size(), /*capacity_override=*/{}, descriptor_);
  correctors_.clear();  // Their utilizations refer to the previous capacity.
  correction_timer_.start_once(correction_lifetime,
                               [this] { descriptor_ = calibrated_descriptor_; });
}

void NodeAgent::send_load() {
  if (owner_.unsent_loads.size() < workers_.size()) return;
  proto::ControlMessage message;
  proto::NodeLoad& node_load = *message.mutable_node_load();
  *node_load.mutable_owner() = to_proto(owner_.id);
  node_load.set_sequence_number(++owner_.load_count);
  traffic_.complete_load(node_load);
  for (auto& entry : std::exchange(owner_.unsent_loads, {})) {
    *node_load.add_workers() = std::move(entry.second);
  }
  transport_.send_message(scheduler_, std::move(message));
}

void NodeAgent::handle_shares(const proto::NodeShares& shares) {
  if (to_owner_id(shares.owner()) != owner_.id || shares.workers_size() != std::ssize(workers_)) {
    return;
  }
  for (int index = 0; index < shares.workers_size(); ++index) {
    workers_[index].post_task(
        [host = workers_[index].host, part = shares.workers(index)]() mutable {
          host->set_shares(std::move(part));
        });
  }
}

void NodeAgent::collect_demand(WorkerIndex index, proto::WorkerDemand demand) {
  demand.set_worker_index(index);
  *owner_.unsent_demand.add_workers() = std::move(demand);
  if (demand_timer_.is_pending()) return;
  demand_timer_.start_once(demand_report_delay, [this] {
    proto::ControlMessage message;
    *message.mutable_node_demand() = std::exchange(owner_.unsent_demand, {});
    *message.mutable_node_demand()->mutable_owner() = to_proto(owner_.id);
    transport_.send_message(scheduler_, std::move(message));
  });
}

void NodeAgent::collect_traffic(const TrafficBatch& batch) {
  traffic_.add_batch(batch);
  // Controllers must know of the counts before the store shows that the tunnel has left.
  if (batch.has_departure && !owner_.has_reported_traffic && traffic_.has_unstored_traffic()) {
    send_node_status();
  }
}

void NodeAgent::pass_host_packets_to_workers(const Member& sender,
                                             const proto::HostPackets& packets) {
  if (sender.role != Role::controller) return;
  std::map<WorkerIndex, std::vector<proto::HostPacket>> batches;
  for (const proto::HostPacket& packet : packets.packets()) {
    // The last command may be from a controller that has since lost the shard.
    shard_holders_[get_shard_index(packet.tunnel_index())] = sender.incarnation;
    if (packet.worker_index() < workers_.size()) batches[packet.worker_index()].push_back(packet);
  }
  for (auto& [worker_index, batch] : batches) {
    const HostBinding<WorkerHost>& worker = workers_[worker_index];
    worker.post_task([host = worker.host, batch = std::move(batch)]() mutable {
      host->queue_host_packets(std::move(batch));
    });
  }
}

void NodeAgent::send_host_packets(std::vector<proto::HostPacket> packets) {
  std::map<IncarnationId, proto::ControlMessage> messages;
  for (proto::HostPacket& packet : packets) {
    const IncarnationId& holder = shard_holders_[get_shard_index(packet.tunnel_index())];
    *messages[holder].mutable_host_packets()->add_packets() = std::move(packet);
  }
  for (auto& [controller, message] : messages) {
    transport_.send_message(controller, std::move(message));
  }
}

void NodeAgent::send_tunnel_statuses(StatusBatch statuses) {
  std::map<IncarnationId, proto::ControlMessage> messages;
  for (proto::TunnelStatus& status : statuses.answers) {
    owner_.inventory.apply_status(status);
    const IncarnationId& holder = shard_holders_[get_shard_index(status.tunnel_index())];
    *messages[holder].mutable_tunnel_statuses()->add_statuses() = std::move(status);
  }
  for (auto& [controller, message] : messages) {
    transport_.send_message(controller, std::move(message));
  }
  for (proto::RecordResponse& response : statuses.record_responses) {
    proto::ControlMessage message;
    const IncarnationId controller = to_incarnation_id(response.request().controller());
    *message.mutable_tunnel_statuses()->add_record_responses() = std::move(response);
    transport_.send_message(controller, std::move(message));
  }

  if (statuses.alerts.empty()) return;
  proto::ControlMessage message;
  for (proto::TunnelStatus& status : statuses.alerts) {
    *message.mutable_tunnel_statuses()->add_statuses() = std::move(status);
  }
  transport_.send_to_controllers(message);
}

}  // namespace ipsecgw
