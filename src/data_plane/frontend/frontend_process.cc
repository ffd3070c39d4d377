#include "data_plane/frontend/frontend_process.h"

#include "data_plane/frontend/direct/steering_interfaces.h"
#include "data_plane/frontend/forwarder_thread.h"
#include "data_plane/frontend/frontend_calibration.h"
#include "data_plane/frontend/frontend_policy.h"
#include "data_plane/frontend/router_monitor.h"
#include "data_plane/frontend/sibling_watchdog.h"
#include "data_plane/frontend/standby_sockets.h"
#include "data_plane/frontend/start_announcement.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/rate_control/interface_cost.h"
#include "data_plane/steering/frontend_control.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/rpc/grpc_transport.h"
#include "shared/server/process_monitor.h"

namespace ipsecgw {
namespace {

constexpr Duration address_handover_time = 3s;
constexpr Duration sibling_start_timeout = 30s;

proto::Endpoint advertise_endpoint(const Endpoint& endpoint,
                                   const std::optional<IpAddress>& advertised_address) {
  return to_proto(Endpoint{advertised_address.value_or(endpoint.address), endpoint.port});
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
  proto::FrontendGroupRecord& group = *record.mutable_group();
  group.set_name(config.group);
  *group.mutable_ike_endpoint() =
      advertise_endpoint(config.edge.ike_endpoint, config.advertised_gateway_address);
  *group.mutable_nat_t_endpoint() =
      advertise_endpoint(config.edge.nat_t_endpoint, config.advertised_gateway_address);
  *group.mutable_vxlan_endpoint() =
      advertise_endpoint(config.edge.vxlan_endpoint, config.advertised_vxlan_address);
  group.set_accepts_raw_esp(config.edge.accepts_raw_esp);
  advertise_capacity(cost_model, /*thread_count=*/1, config.capacity, record);
  return record;
}

// Returns the interfaces toward nodes, peers and tenants. A name is empty if it is unknown.
std::array<std::string, 3> list_interface_names(const FrontendConfig& config) {
  const auto select_name = [](const std::vector<std::string>& names, const IpAddress& address) {
    return names.empty() ? find_default_interface(address).value_or("") : names.front();
  };
  const EdgeConfig& edge = config.edge;
  return {select_name({}, config.address),
          select_name(edge.interface_names[peer_side_index], edge.nat_t_endpoint.address),
          select_name(edge.interface_names[tenant_side_index], edge.vxlan_endpoint.address)};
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
    ASSIGN_OR_RETURN(cost_model_, calibrate_frontend(config_, cpu_share_));
    if (config_.data_path == DataPath::direct) {
      FrontendConfig relay_config = config_;
      relay_config.data_path = DataPath::relay;
      ASSIGN_OR_RETURN(transit_cost_model_, calibrate_frontend(relay_config, cpu_share_));
    }
    RETURN_IF_ERROR(start_forwarder(incarnation));
    RETURN_IF_ERROR(start_control(incarnation));
    log_info("front end {frontend} started as incarnation {incarnation}", config_.member.name,
             incarnation.to_string());
    ASSIGN_OR_RETURN(const auto monitor,
                     start_process_monitor(loop_, config_.member.metrics_endpoint, make_probes()));
    loop_.run_until_signal();
    start_announcement_.reset();
    if (edge_result_ && wait_for_starting_sibling()) hand_over_traffic();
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

  // Stays in full service while the only sibling that could take the traffic is still starting.
  // Returns false if a second signal has ended the wait.
  bool wait_for_starting_sibling() {
    const TimePoint deadline = loop_.get_time() + sibling_start_timeout;
    const auto must_wait = [&] {
      const bool is_sibling_starting = is_start_announced(config_.edge.nat_t_endpoint);
      watchdog_->probe_siblings();  // Afterwards, so that it finds a start that has just ended.
      return is_sibling_starting && forwarder_->is_edge_open() &&
             !watchdog_->has_healthy_sibling() && loop_.get_time() < deadline;
    };
    if (!must_wait()) return true;
    log_info("waiting for a front end that is starting on this machine");
    bool is_wait_over = false;
    Timer timer(loop_);
    timer.start_periodic(LivenessTimings(config_.member.failure_timeout).heartbeat_interval, [&] {
      is_wait_over = !must_wait();
      if (is_wait_over) loop_.stop();
    });
    loop_.run_until_signal();
    return is_wait_over;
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
    ASSIGN_OR_RETURN(transport_, create_grpc_transport(loop_, {.role = Role::frontend,
                                                               .incarnation = incarnation,
                                                               .member = config_.member}));
    // Once the watchdog is open, a sibling kills this process if it blocks.
    const std::vector<InterfaceUse> interface_uses =
        read_interface_uses(list_interface_names(config_));
    ASSIGN_OR_RETURN(SiblingWatchdog watchdog,
                     SiblingWatchdog::open(config_.edge.nat_t_endpoint,
                                           config_.member.failure_timeout, loop_.get_time()));
    watchdog_.emplace(std::move(watchdog));
    // One of N siblings has an index of at least N - 1, and admission assumes that every front end
    // of a group is like the weakest. So together they stay within the interfaces' speeds.
    if (config_.data_path == DataPath::direct) {  // Siblings also share the steering cores.
      cost_model_.set_cpu_share(cost_model_.cpu_share() /
                                static_cast<float>(watchdog_->get_index() + 1));
    }
    const proto::CostModel cost_model =
        apply_interface_speeds(cost_model_, interface_uses, watchdog_->get_index() + 1);
    proto::FrontendRecord record =
        make_frontend_record(config_, incarnation, cost_model, forwarder_->get_link_endpoint());
    if (transit_cost_model_) {
      *record.mutable_transit_cost_model() =
          apply_interface_speeds(*transit_cost_model_, interface_uses, watchdog_->get_index() + 1);
    }
    control_.emplace(loop_, *transport_, record, config_.member.failure_timeout,
                     std::bind_front(&ForwarderThread::post_message, forwarder_.get()),
                     control_drops_);
    policy_.emplace(record, get_address_location(config_), config_.member.failure_timeout,
                    loop_.get_time());
    if (config_.edge.has_virtual_addresses) {
      ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open(/*reports_changes=*/false));
      standby_sockets_.emplace(incarnation,
                               std::array{config_.edge.nat_t_endpoint, config_.edge.vxlan_endpoint},
                               std::move(netlink));
    }
    if (!std::ranges::all_of(config_.edge.routers, [](const auto& side) { return side.empty(); })) {
      ASSIGN_OR_RETURN(NextHopTable next_hops, NextHopTable::open([] {}));
      router_monitor_.emplace(config_.edge.routers, std::move(next_hops));
    }
    transport_->set_message_handler(std::bind_front(&FrontendProcess::handle_message, this));
    return {};
  }

  void handle_message(const Member& sender, const proto::ControlMessage& message) {
    if (message.has_edge_directive()) return policy_->handle_directive(message.edge_directive());
    control_->handle_message(sender, message);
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
    observation.probe_endpoints = {config_.edge.nat_t_endpoint, config_.edge.vxlan_endpoint};
    has_lost_routers_ = router_monitor_ && !router_monitor_->check_routers(loop_.get_time());
    observation.has_lost_routers = has_lost_routers_;
    if (standby_sockets_) standby_sockets_->update_observation(observation);

    FrontendPolicy::Decision decision = policy_->handle_observation(observation, loop_.get_time());
    watchdog_->answer_probes(decision.is_ready);
    if (decision.is_ready) start_announcement_.reset();
    control_->set_ready(decision.is_ready && !decision.is_yielding &&
                        !observation.has_lost_routers && !observation.has_lost_link);
    forwarder_->set_edge_withdrawn(decision.is_edge_withdrawn);
    forwarder_->set_standby(decision.is_standby);
    if (standby_sockets_ && !observation.holds_virtual_addresses) {
      for (const EdgeProbe& probe : decision.probes) standby_sockets_->send_probe(probe);
    } else {
      forwarder_->send_edge_probes(std::move(decision.probes));
    }
    if (decision.report) transport_->send_to_controllers(*decision.report);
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
    Metric& health = metrics.emplace_back(policy_->get_health_checks().make_metric(Clock::now()));
    if (router_monitor_) {
      health.samples.push_back({{{"check", "routers"}}, has_lost_routers_ ? 0.0 : 1.0});
    }
    return metrics;
  }

  const FrontendConfig& config_;
  // Open until the front end is first ready, or stops.
  std::optional<FileDescriptor> start_announcement_ = announce_start(config_.edge.nat_t_endpoint);
  const double cpu_share_ = read_thread_cpu_share(/*thread_count=*/1);
  proto::CostModel cost_model_;
  std::optional<proto::CostModel> transit_cost_model_;
  AsioEventLoop loop_;
  DropCounters control_drops_;
  Expected<void> edge_result_;
  bool has_opened_edge_ = false;
  bool is_stopping_ = false;
  std::atomic<bool> has_lost_routers_ = false;
  std::vector<Task> next_status_tasks_;
  std::optional<FrontendPolicy> policy_;
  std::optional<StandbySockets> standby_sockets_;
  std::optional<RouterMonitor> router_monitor_;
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
