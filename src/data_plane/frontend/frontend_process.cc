#include "data_plane/frontend/frontend_process.h"

#include "data_plane/frontend/direct/steering_interfaces.h"
#include "data_plane/frontend/forwarder_thread.h"
#include "data_plane/frontend/frontend_calibration.h"
#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/frontend/local_address.h"
#include "data_plane/frontend/probe_sockets.h"
#include "data_plane/frontend/sibling_watchdog.h"
#include "data_plane/frontend/vni_history_file.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/rate_control/link_budget.h"
#include "data_plane/steering/frontend_control.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/restart_state.h"
#include "shared/rpc/grpc_transport.h"
#include "shared/server/process_monitor.h"

namespace ipsecgw {
namespace {

constexpr Duration address_handover_time = 3s;

proto::Endpoint advertise_endpoint(const Endpoint& endpoint,
                                   const std::optional<IpAddress>& advertised_address) {
  return to_proto(Endpoint{advertised_address.value_or(endpoint.address), endpoint.port});
}

proto::FrontendGroupRecord make_group_record(const FrontendConfig& config) {
  proto::FrontendGroupRecord group;
  group.set_name(config.group);
  *group.mutable_ike_endpoint() =
      advertise_endpoint(config.edge.ike_endpoint, config.advertised_gateway_address);
  *group.mutable_nat_t_endpoint() =
      advertise_endpoint(config.edge.nat_t_endpoint, config.advertised_gateway_address);
  *group.mutable_vxlan_endpoint() =
      advertise_endpoint(config.edge.vxlan_endpoint, config.advertised_vxlan_address);
  group.set_accepts_raw_esp(config.edge.accepts_raw_esp);
  return group;
}

proto::FrontendRecord make_frontend_record(const FrontendConfig& config,
                                           const IncarnationId& incarnation,
                                           const proto::CostModel& cost_model,
                                           const Endpoint& link_endpoint) {
  proto::FrontendRecord record;
  *record.mutable_incarnation() = to_proto(incarnation);
  record.set_name(config.member.name);
  record.set_failure_domain(config.member.failure_domain);
  *record.mutable_link_endpoint() = to_proto(link_endpoint);
  record.set_has_virtual_addresses(config.edge.has_virtual_addresses);
  *record.mutable_group() = make_group_record(config);
  advertise_capacity(cost_model, /*thread_count=*/1, config.capacity, record);
  return record;
}

// Both directions of a tunnel go to the nodes, and return from those on the relay. On the other
// paths, the counts of that return cover a node on the same interfaces.
std::vector<NetworkLoad> list_network_loads(const FrontendConfig& config) {
  const std::size_t internal_count =
      config.link.shares_interfaces && config.data_path == DataPath::relay ? 4 : 2;
  return {{{find_interface_name(config.address).value_or("")}, internal_count, internal_count},
          {list_side_interfaces(config.edge, peer_side_index), 1, 1},
          {list_side_interfaces(config.edge, tenant_side_index), 1, 1}};
}

// On the direct path, admission counts a core for each receive queue.
void warn_of_interface_settings(const FrontendConfig& config) {
  if (config.data_path != DataPath::direct) return;
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    for (const std::string& name : list_side_interfaces(config.edge, index)) {
      warn_of_address_hashing(name, config.edge.get_endpoint(index).address.get_family());
    }
  }
  const auto internal = find_interface_name(config.address).and_then(NetworkInterface::read);
  if (config.uses_xdp_steering && internal && !internal->transmits_xdp_frames) {
    log_warning("xdp_steering has no effect while '{}' cannot transmit XDP frames", internal->name);
  }
}

AddressLocation get_address_location(const FrontendConfig& config) {
  if (config.edge.has_virtual_addresses) return AddressLocation::one_machine;
  return config.advertised_gateway_address ? AddressLocation::load_balancer
                                           : AddressLocation::every_machine;
}

class FrontendProcess {
 public:
  explicit FrontendProcess(const FrontendConfig& config) : config_(config) {}

  Expected<void> run_until_signal() {
    SecureRandom random;
    const IncarnationId incarnation = IncarnationId::generate(random);
    RETURN_IF_ERROR(check_outside_interfaces(config_.edge.interface_names, config_.underlay_mtu));
    ASSIGN_OR_RETURN(cost_model_, calibrate_frontend(config_, cpu_share_));
    if (config_.data_path != DataPath::relay) {
      FrontendConfig relay_config = config_;
      relay_config.data_path = DataPath::relay;
      ASSIGN_OR_RETURN(transit_cost_model_, calibrate_frontend(relay_config, cpu_share_));
    }
    RETURN_IF_ERROR(start_forwarder(incarnation));
    warn_of_interface_settings(config_);
    RETURN_IF_ERROR(start_control(incarnation));
    log_info("front end {frontend} started as incarnation {incarnation}", config_.member.name,
             incarnation.to_string());
    ASSIGN_OR_RETURN(const auto monitor,
                     start_process_monitor(loop_, config_.member.metrics_endpoint, make_probes()));
    loop_.run_until_signal();
    if (edge_result_) hand_over_traffic();
    vni_history_file_.flush_history(control_->get_vni_history());
    return edge_result_;
  }

 private:
  ProcessProbes make_probes() {
    return {[this] { return collect_metrics(); },
            [this](const CheckCallback& callback) {
              if (is_stopping_) return callback("the front end is stopping");
              callback(forwarder_->is_edge_open() ? "" : "the edge is closed");
            },
            {[this](Task task) { next_status_tasks_.push_back(std::move(task)); }}};
  }

  // Keeps forwarding while nodes select another egress, and while whatever holds the group's
  // addresses notices the failed health check. A second signal ends the wait.
  void hand_over_traffic() {
    // A sibling that is starting may be healthy by the end of the wait.
    const bool has_sibling = watchdog_->has_sibling();
    const bool has_movable_addresses =
        get_address_location(config_) != AddressLocation::every_machine;
    if (!has_sibling && !has_movable_addresses) return;
    log_info("handing the traffic over to other front ends");
    is_stopping_ = true;
    const Duration delay = LivenessTimings(config_.member.failure_timeout).health_lifetime +
                           (has_movable_addresses ? address_handover_time : 0s);
    loop_.post_delayed_task(delay, [this] {
      if (!watchdog_->has_healthy_sibling()) return loop_.stop();
      forwarder_->release_edge_input();
      loop_.post_delayed_task(ForwarderThread::input_handover_time, [this] { loop_.stop(); });
    });
    loop_.run_until_signal();
    // The rest of the shutdown can take long enough for a sibling to take it for a hang.
    forwarder_->set_edge_withdrawn(true);
    watchdog_.reset();
  }

  Expected<void> start_forwarder(const IncarnationId& incarnation) {
    ForwarderThread::Handlers handlers{
        .handle_events = std::bind_front(&FrontendProcess::handle_events, this),
        .handle_edge_opened = std::bind_front(&FrontendProcess::handle_edge_opened, this)};
    ASSIGN_OR_RETURN(forwarder_, ForwarderThread::start(loop_, config_, incarnation, cpu_share_,
                                                        std::move(handlers)));
    return {};
  }

  Expected<void> start_control(const IncarnationId& incarnation) {
    ASSIGN_OR_RETURN(const std::string vni_history, take_restart_state());
    VniHistory stored_history = vni_history_file_.read_history();
    const auto leave_with_history = [this] {
      const Expected<void> status = save_restart_state(control_->get_vni_history().export_state());
      if (!status) log_error("the tenants of VNIs are forgotten: {}", status.error().message);
      leave_generation();
    };
    ASSIGN_OR_RETURN(transport_,
                     create_grpc_transport(loop_, {.role = Role::frontend,
                                                   .incarnation = incarnation,
                                                   .member = config_.member,
                                                   .listen_endpoint = config_.control_endpoint,
                                                   .on_other_generation = leave_with_history,
                                                   .siblings = config_.siblings}));
    // Once the watchdog is open, a sibling kills this process if it blocks.
    const double link_budget = read_link_budget(list_network_loads(config_), config_.link);
    ASSIGN_OR_RETURN(probe_sockets_, ProbeSockets::open(config_.edge, make_group_record(config_)));
    ASSIGN_OR_RETURN(SiblingWatchdog watchdog,
                     SiblingWatchdog::open(config_.edge.nat_t_endpoint,
                                           config_.member.failure_timeout, loop_.get_time()));
    watchdog_.emplace(std::move(watchdog));
    // One of N siblings has an index of at least N - 1, and admission assumes that every front end
    // of a group is like the weakest. So together they stay within the interfaces' speeds.
    const auto sibling_count = static_cast<float>(watchdog_->get_index() + 1);
    if (config_.data_path == DataPath::direct)  // Siblings also share the steering cores.
      cost_model_.set_cpu_share(cost_model_.cpu_share() / sibling_count);
    cost_model_.set_link_bits_per_second(link_budget / sibling_count);
    warn_of_excessive_override(config_.capacity, cost_model_, /*thread_count=*/1);
    proto::FrontendRecord record =
        make_frontend_record(config_, incarnation, cost_model_, forwarder_->get_link_endpoint());
    if (transit_cost_model_) {
      transit_cost_model_->set_link_bits_per_second(cost_model_.link_bits_per_second());
      *record.mutable_transit_cost_model() = *transit_cost_model_;
    }
    control_.emplace(loop_, *transport_, record, config_.member.failure_timeout,
                     std::bind_front(&ForwarderThread::post_message, forwarder_.get()),
                     control_drops_);
    control_->set_vni_history(std::move(stored_history));
    if (!vni_history.empty()) control_->restore_vni_history(vni_history);
    policy_.emplace(record, get_address_location(config_), config_.member.failure_timeout,
                    loop_.get_time());
    transport_->set_message_handler(std::bind_front(&FrontendProcess::handle_message, this));
    return {};
  }

  void handle_message(const Member& sender, const proto::ControlMessage& message) {
    if (message.has_edge_directive()) return policy_->handle_directive(message.edge_directive());
    control_->handle_message(sender, message);
    vni_history_file_.save_history(control_->get_vni_history());
  }

  void handle_events(ForwarderEvents events) {
    if (events.silent_owners) {
      handle_status(events);
      const PacketCounters& counters = forwarder_->get_counters();
      events.received_count = {
          counters.received_from_peers.get_value() + counters.received_from_tenants.get_value(),
          counters.received_bytes.get_value()};
    }
    control_->handle_events(std::move(events));
  }

  // A periodic status has passed through both threads, so it shows that neither hangs.
  void handle_status(const ForwarderEvents& events) {
    if (has_opened_edge_ && !is_stopping_) watchdog_->kill_hung_siblings(loop_.get_time());
    if (is_stopping_) watchdog_->probe_siblings();
    auto observation =
        FrontendPolicy::make_observation(events, *control_, forwarder_->get_counters());
    observation.status.is_edge_open = forwarder_->is_edge_open();
    observation.is_stopping = is_stopping_;
    observation.has_healthy_sibling = watchdog_->has_healthy_sibling();
    observation.is_vrrp_backup = config_.edge.has_virtual_addresses &&
                                 !is_local_address(config_.edge.nat_t_endpoint.address);
    observation.interface_problem = find_interface_problem(config_.edge.interface_names);
    probe_sockets_->update_observation(observation, loop_.get_time());

    FrontendPolicy::Decision decision = policy_->handle_observation(observation, loop_.get_time());
    watchdog_->answer_probes(decision.is_ready);
    control_->set_ready(decision.takes_traffic);
    forwarder_->set_edge_withdrawn(decision.is_edge_withdrawn);
    forwarder_->set_egress_declined(decision.declines_egress);
    if (decision.round.report) transport_->send_to_controllers(*decision.round.report);
    std::erase_if(decision.round.probes,
                  [this](const EdgeProbe& probe) { return probe_sockets_->send_probe(probe); });
    forwarder_->send_edge_probes(std::move(decision.round.probes));
    for (const Task& task : std::exchange(next_status_tasks_, {})) task();
  }

  void handle_edge_opened(Expected<void> result) {
    edge_result_ = std::move(result);
    if (!edge_result_) {
      // A sibling may kill this process before it has shut down and printed its result.
      log_error("cannot open the edge: {error}", edge_result_.error().to_string());
      loop_.stop();
      return;
    }
    has_opened_edge_ = true;
    log_info("accepting IKE on {}, NAT-T on {} and VXLAN on {}",
             config_.edge.ike_endpoint.to_string(), config_.edge.nat_t_endpoint.to_string(),
             config_.edge.vxlan_endpoint.to_string());
  }

  std::vector<Metric> collect_metrics() const {
    std::vector<Metric> metrics = forwarder_->collect_metrics();
    metrics.push_back(
        make_drop_metric(std::array{&forwarder_->get_counters().drops, &control_drops_}));
    metrics.push_back(policy_->get_health_checks().make_metric(Clock::now()));
    return metrics;
  }

  const FrontendConfig& config_;
  const double cpu_share_ = read_thread_cpu_share(/*thread_count=*/1);
  proto::CostModel cost_model_;
  std::optional<proto::CostModel> transit_cost_model_;
  AsioEventLoop loop_;
  VniHistoryFile vni_history_file_{loop_,
                                   config_.state_directory / (config_.member.name + ".vnis")};
  DropCounters control_drops_;
  Expected<void> edge_result_;
  bool has_opened_edge_ = false;
  bool is_stopping_ = false;
  std::vector<Task> next_status_tasks_;
  std::optional<FrontendPolicy> policy_;
  std::unique_ptr<ProbeSockets> probe_sockets_;
  std::optional<SiblingWatchdog> watchdog_;
  std::unique_ptr<ForwarderThread> forwarder_;
  std::unique_ptr<Transport> transport_;
  std::optional<FrontendControl> control_;
};

}  // namespace

Expected<void> run_frontend(const FrontendConfig& config) {
  return FrontendProcess(config).run_until_signal();
}

}  // namespace ipsecgw
