#include "data_plane/frontend/frontend_process.h"

#include "data_plane/frontend/forwarder_thread.h"
#include "data_plane/frontend/frontend_calibration.h"
#include "data_plane/frontend/health_checks.h"
#include "data_plane/frontend/ingress_monitor.h"
#include "data_plane/frontend/sibling_watchdog.h"
#include "data_plane/packet_io/socket_address.h"
#include "data_plane/steering/frontend_control.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/rpc/grpc_transport.h"
#include "shared/server/process_monitor.h"

namespace ipsecgw {
namespace {

// In units of failure_timeout.
constexpr int health_lifetime_factor = 2;
constexpr int ingress_timeout_factor = 3;
constexpr Duration address_handover_time = 3s;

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

// Unlike a netlink query, binding does not wait while another process reconfigures interfaces.
bool is_local_address(const IpAddress& address) {
  const SocketAddress socket_address = SocketAddress::from_endpoint({address});
  const FileDescriptor descriptor(
      socket(socket_address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(descriptor.get_value(), &socket_address.generic, socket_address.get_size()) == 0;
}

class FrontendProcess {
 public:
  explicit FrontendProcess(const FrontendConfig& config)
      : config_(config),
        health_(health_lifetime_factor * config.member.failure_timeout),
        ingress_(ingress_timeout_factor * config.member.failure_timeout) {}

  Expected<void> run_until_signal() {
    SecureRandom random;
    const IncarnationId incarnation = IncarnationId::generate(random);
    ASSIGN_OR_RETURN(cost_model_, calibrate_frontend(config_.address, config_.mtu,
                                                     read_thread_cpu_share(/*thread_count=*/1)));
    RETURN_IF_ERROR(start_forwarder(incarnation));
    RETURN_IF_ERROR(start_control(incarnation));
    ASSIGN_OR_RETURN(SiblingWatchdog watchdog,
                     SiblingWatchdog::open(config_.edge.nat_t_endpoint,
                                           config_.member.failure_timeout, loop_.get_time()));
    watchdog_.emplace(std::move(watchdog));
    log_info("front end {frontend} started as incarnation {incarnation}", config_.member.name,
             incarnation.to_string());
    ASSIGN_OR_RETURN(const auto monitor,
                     start_process_monitor(loop_, config_.member.metrics_endpoint, make_probes()));
    loop_.run_until_signal();
    if (edge_result_) hand_over_traffic();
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
    const bool has_sibling = watchdog_->has_healthy_sibling();
    const bool has_movable_addresses =
        config_.edge.has_virtual_addresses || config_.advertised_gateway_address;
    if (!has_sibling && !has_movable_addresses) return;
    log_info("handing the traffic over to other front ends");
    is_stopping_ = true;
    const Duration delay = health_lifetime_factor * config_.member.failure_timeout +
                           (has_movable_addresses ? address_handover_time : 0s);
    loop_.post_delayed_task(delay, [this] { loop_.stop(); });
    loop_.run_until_signal();
    // The rest of the shutdown can take long enough for a sibling to take it for a hang.
    forwarder_->set_edge_withdrawn(true);
    watchdog_.reset();
  }

  Expected<void> start_forwarder(const IncarnationId& incarnation) {
    ForwarderThread::Handlers handlers{
        .handle_events = std::bind_front(&FrontendProcess::handle_events, this),
        .handle_edge_opened = std::bind_front(&FrontendProcess::handle_edge_opened, this)};
    ASSIGN_OR_RETURN(forwarder_,
                     ForwarderThread::start(loop_, config_, incarnation, cost_model_.cpu_share(),
                                            std::move(handlers)));
    return {};
  }

  Expected<void> start_control(const IncarnationId& incarnation) {
    ASSIGN_OR_RETURN(transport_, create_grpc_transport(loop_, {.role = Role::frontend,
                                                               .incarnation = incarnation,
                                                               .member = config_.member}));
    control_.emplace(
        loop_, *transport_,
        make_frontend_record(config_, incarnation, cost_model_, forwarder_->get_link_endpoint()),
        config_.member.failure_timeout,
        std::bind_front(&ForwarderThread::post_message, forwarder_.get()), control_drops_);
    transport_->set_message_handler(std::bind_front(&FrontendControl::handle_message, &*control_));
    return {};
  }

  void handle_events(ForwarderEvents events) {
    if (events.silent_owners) handle_status(events);
    control_->handle_events(std::move(events));
  }

  // A periodic status has passed through both threads, so it shows that neither hangs.
  void handle_status(const ForwarderEvents& events) {
    const HealthChecks::Status status{.is_edge_open = forwarder_->is_edge_open() && !is_stopping_,
                                      .has_controller = control_->has_responsive_controller(),
                                      .has_current_table = control_->has_current_table(),
                                      .node_count = events.node_count,
                                      .responsive_node_count = events.responsive_node_count};
    health_.set_status(status, loop_.get_time());
    watchdog_->answer_probes(status.is_edge_open && status.reaches_most_nodes());
    for (const Task& task : std::exchange(next_status_tasks_, {})) task();
    if (is_stopping_) return forwarder_->set_standby(true);
    if (has_opened_edge_) watchdog_->kill_hung_siblings(loop_.get_time());
    // An open edge carries on with an old table, but a closed one would only take packets from
    // others.
    const bool awaits_table = has_opened_edge_ && !status.is_edge_open && !status.has_current_table;
    forwarder_->set_edge_withdrawn((!status.reaches_most_nodes() || awaits_table) &&
                                   watchdog_->has_healthy_sibling());
    if (config_.edge.has_virtual_addresses) {
      forwarder_->set_standby(!is_local_address(config_.edge.nat_t_endpoint.address));
    } else if (config_.advertised_gateway_address) {
      const PacketCounters& counters = forwarder_->get_counters();
      ingress_.record_counts(
          counters.received_from_peers.get_value() + counters.received_from_tenants.get_value(),
          counters.sent_to_peers.get_value() + counters.sent_to_tenants.get_value(),
          loop_.get_time());
      forwarder_->set_standby(ingress_.has_lost_ingress(loop_.get_time()));
    }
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
    metrics.push_back(health_.make_metric(Clock::now()));
    return metrics;
  }

  const FrontendConfig& config_;
  proto::CostModel cost_model_;
  AsioEventLoop loop_;
  DropCounters control_drops_;
  Expected<void> edge_result_;
  bool has_opened_edge_ = false;
  bool is_stopping_ = false;
  std::vector<Task> next_status_tasks_;
  HealthChecks health_;
  IngressMonitor ingress_;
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
