#include "data_plane/frontend/forwarder_thread.h"

#include <netinet/in.h>

#include "data_plane/packet_io/cpu_throttle.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// By then, other front ends have delivered later packets of the same flows.
constexpr Duration stall_timeout = 2s;
constexpr double drained_occupancy = 0.001;
// A renewal follows each status, of which there are four per failure_timeout.
constexpr int max_deferred_renewal_count = 4;

Metric make_packet_metric(std::string name, std::string help, const Counter& peer_counter,
                          const Counter& tenant_counter) {
  return {.name = std::move(name),
          .help = std::move(help),
          .samples = {{{{"side", "peer"}}, static_cast<double>(peer_counter.get_value())},
                      {{{"side", "tenant"}}, static_cast<double>(tenant_counter.get_value())}}};
}

}  // namespace

Expected<std::unique_ptr<ForwarderThread>> ForwarderThread::start(EventLoop& loop,
                                                                  const FrontendConfig& config,
                                                                  const IncarnationId& incarnation,
                                                                  double cpu_share,
                                                                  Handlers handlers) {
  std::unique_ptr<ForwarderThread> result(
      new ForwarderThread(loop, config.edge, std::move(handlers)));
  RETURN_IF_ERROR(result->start_thread(config, incarnation, cpu_share));
  return result;
}

ForwarderThread::~ForwarderThread() {
  if (thread_) thread_->stop();
  if (port_edge_) port_edge_->stop_threads();
}

Expected<void> ForwarderThread::start_thread(const FrontendConfig& config,
                                             const IncarnationId& incarnation, double cpu_share) {
  ASSIGN_OR_RETURN(link_socket_, UdpSocket::open({.local_endpoint = {config.address},
                                                  .kernel_buffer_size = link_kernel_buffer_size,
                                                  .has_receive_timestamps = true},
                                                 counters_.drops));
  ASSIGN_OR_RETURN(thread_, PacketThread::create(config.batch_interval));
  const auto read_busy_time = [cpu_share] {
    return std::chrono::duration_cast<Duration>(read_thread_cpu_time() / cpu_share);
  };
  if (config.data_path != DataPath::relay) RETURN_IF_ERROR(start_steering(config, incarnation));
  SteeringMirror* mirror = steering_.get();
  DatagramOutput* link_output = link_socket_.get();
  if (port_edge_) {
    mirror = &port_edge_->get_steering().get_mirror();
    link_output = &port_edge_->get_steering().get_link_output();
  }
  forwarder_.emplace(ForwarderConfig{incarnation, config.mtu, config.member.failure_timeout,
                                     read_busy_time, mirror, config.underlay_mtu},
                     *link_output, counters_, Clock::now());
  thread_->add_input(*link_socket_, [this](auto datagrams, TimePoint) {
    forwarder_->get_packet_router().handle_link_segments(datagrams);
  });
  thread_->discard_input_after_stall(stall_timeout, counters_.drops);
  thread_->start("forwarder",
                 [this](TimePoint current_time) { return finish_iteration(current_time); });
  if (port_edge_) RETURN_IF_ERROR(port_edge_->start_threads(config, stall_timeout));
  if (config.forwarder_core) return thread_->pin_to_core(*config.forwarder_core, "forwarder_core");
  return {};
}

Expected<void> ForwarderThread::start_steering(const FrontendConfig& config,
                                               const IncarnationId& incarnation) {
  // Steered packets have no flow label, and end markers must take the same path.
  constexpr int automatic_flow_label_option = 70;  // IPV6_AUTOFLOWLABEL, which the C library lacks.
  constexpr int is_enabled = 0;
  if (!config.address.is_ipv4() &&
      setsockopt(link_socket_->get_descriptor(), IPPROTO_IPV6, automatic_flow_label_option,
                 &is_enabled, sizeof(is_enabled)) != 0) {
    return make_system_error("set socket option IPV6_AUTOFLOWLABEL=0");
  }
  lease_duration_ = config.member.failure_timeout;
  if (config.data_path == DataPath::dpdk) {
    ASSIGN_OR_RETURN(port_edge_, PortEdge::open(config, make_link_member_id(incarnation),
                                                *link_socket_, *thread_, counters_));
    thread_->set_poller([this](TimePoint current_time, bool is_stale) {
      return port_edge_->get_steering().poll_frames(forwarder_->get_packet_router(), current_time,
                                                    is_stale);
    });
    return {};
  }
  ASSIGN_OR_RETURN(steering_, KernelSteering::attach(config, make_link_member_id(incarnation),
                                                     get_link_endpoint(),
                                                     [this] { thread_->post_task([] {}); }));
  return {};
}

void ForwarderThread::post_message(const IncarnationId& controller,
                                   const proto::ControlMessage& message) {
  thread_->post_task([this, controller, converted = ForwarderMessage(message)]() mutable {
    forwarder_->handle_message(controller, std::move(converted), Clock::now());
  });
}

void ForwarderThread::set_egress_declined(bool is_declined) {
  thread_->post_task(
      [this, is_declined] { forwarder_->get_packet_router().set_egress_declined(is_declined); });
}

void ForwarderThread::send_edge_probes(std::vector<EdgeProbe> probes) {
  thread_->post_task([this, probes = std::move(probes)] {
    for (const EdgeProbe& probe : probes) forwarder_->get_packet_router().send_edge_probe(probe);
  });
}

void ForwarderThread::release_edge_input() {
  thread_->post_task([this] {
    if (edge_) edge_->release_input();
    is_input_released_ = true;
    if (port_edge_) port_edge_->set_lease({});
  });
}

void ForwarderThread::set_edge_withdrawn(bool is_withdrawn) {
  thread_->post_task([this, is_withdrawn] {
    if (is_withdrawn && edge_) {
      log_warning("closing the edge, and leaving its traffic to other front ends");
      set_lease({});
      if (port_edge_) port_edge_->get_steering().set_edge_open(false);
      thread_->remove_inputs_after(*link_socket_);
      forwarder_->get_packet_router().close_edge();
      edge_.reset();
      is_edge_open_ = false;
      is_edge_withdrawn_ = true;
    } else if (!is_withdrawn && std::exchange(is_edge_withdrawn_, false)) {
      open_edge();
    }
  });
}

std::vector<Metric> ForwarderThread::collect_metrics() const {
  std::vector<Metric> metrics{
      make_packet_metric("ipsecgw_frontend_received_packets_total",
                         "Datagrams received at the edge.", counters_.received_from_peers,
                         counters_.received_from_tenants),
      make_packet_metric("ipsecgw_frontend_steered_packets_total",
                         "Received datagrams that went to workers without the relay.",
                         counters_.steered_from_peers, counters_.steered_from_tenants),
      make_packet_metric("ipsecgw_frontend_sent_packets_total", "Datagrams passed to the edge.",
                         counters_.sent_to_peers, counters_.sent_to_tenants),
      make_gauge("ipsecgw_frontend_edge_open", "1 once the front end accepts traffic.",
                 is_edge_open_ ? 1 : 0),
      make_gauge("ipsecgw_frontend_tunnels", "Tunnels in the steering table.", tunnel_count_)};
  if (port_edge_) std::ranges::move(port_edge_->collect_metrics(), std::back_inserter(metrics));
  return metrics;
}

TimePoint ForwarderThread::finish_iteration(TimePoint current_time) {
  if (steering_) steering_->update_paths(current_time);
  const bool was_ready = forwarder_->is_ready();
  const TimePoint deadline = forwarder_->finish_iteration(current_time);
  if (!was_ready && forwarder_->is_ready()) thread_->post_task([this] { open_edge(); });
  tunnel_count_.store(forwarder_->get_table().get_tunnel_count(), std::memory_order_relaxed);
  post_events();
  if (edge_ && current_time >= edge_maintenance_time_) {
    edge_maintenance_time_ = current_time + edge_maintenance_interval;
    thread_->post_task([this] { maintain_edge(); });
  }
  if (!port_edge_) return deadline;
  return std::min(deadline, port_edge_->get_steering().finish_iteration(current_time));
}

void ForwarderThread::set_lease(TimePoint expiry_time) {
  if (steering_) steering_->set_lease(expiry_time);
  if (port_edge_ && !is_input_released_) port_edge_->set_lease(expiry_time);
}

void ForwarderThread::maintain_edge() {
  if (edge_) edge_->run_maintenance(*thread_, forwarder_->get_packet_router());
}

void ForwarderThread::open_edge() {
  // First, so that no packet waits in a socket while the program steers later ones.
  set_lease(Clock::now() + lease_duration_);
  const Expected<void> result =
      SocketEdge::open(edge_config_, counters_.drops)
          .map([this](std::unique_ptr<SocketEdge>&& edge) {
            edge_ = std::move(edge);
            forwarder_->get_packet_router().open_edge(edge_->get_outputs());
            edge_->add_inputs(*thread_, forwarder_->get_packet_router());
            maintain_edge();
            is_edge_open_ = true;
            if (port_edge_) port_edge_->get_steering().set_edge_open(true);
          });
  loop_.post_task([this, result] { handlers_.handle_edge_opened(result); });
}

void ForwarderThread::post_events() {
  // While the loop is busy, events wait in the forwarder, which bounds them.
  if (are_events_in_flight_) return;
  ForwarderEvents events = forwarder_->take_events();
  if (events.is_empty()) return;
  are_events_in_flight_ = true;
  const auto status_time = events.silent_owners ? std::optional(Clock::now()) : std::nullopt;
  loop_.post_task([this, status_time, events = std::move(events)]() mutable {
    handlers_.handle_events(std::move(events));
    const auto return_to_forwarder = [this, status_time] {
      thread_->post_task([this, status_time] {
        are_events_in_flight_ = false;
        if (status_time) maintain_steering(*status_time);
      });
    };
    // A steering thread that hangs stops the statuses, like any other thread.
    if (port_edge_ && status_time) return port_edge_->pass_through_threads(return_to_forwarder);
    return_to_forwarder();
  });
}

// The status of status_time has passed through all threads. The lease ends before the front end
// can be evicted for a silence that follows it.
void ForwarderThread::maintain_steering(TimePoint status_time) {
  if (port_edge_) {
    if (port_edge_->get_steering().collect_counts()) forwarder_->record_edge_traffic();
    set_lease(edge_ && forwarder_->is_member() ? status_time + lease_duration_ : TimePoint());
  }
  if (!steering_) return;
  const PerEdgeSide<bool> has_traffic = steering_->collect_counts(counters_);
  steering_->collect_drops(forwarder_->get_packet_router().get_drop_accounts());
  if (std::ranges::count(has_traffic, true) > 0) forwarder_->record_edge_traffic();
  if (!edge_ || !forwarder_->is_member()) return steering_->set_lease({});
  // What the sockets have queued since a lease expired goes first, unless the relay cannot catch
  // up.
  if (Clock::now() < steering_->get_lease_expiry_time() ||
      edge_->get_queue_occupancy() < drained_occupancy ||
      ++deferred_renewal_count_ > max_deferred_renewal_count) {
    deferred_renewal_count_ = 0;
    steering_->set_lease(status_time + lease_duration_);
  }
}

}  // namespace ipsecgw
