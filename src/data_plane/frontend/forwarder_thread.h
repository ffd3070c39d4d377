#pragma once

#include <atomic>

#include "data_plane/frontend/direct/kernel_steering.h"
#include "data_plane/frontend/dpdk/port_edge.h"
#include "data_plane/frontend/socket_edge.h"
#include "data_plane/packet_io/udp_socket.h"
#include "data_plane/steering/forwarder.h"

namespace ipsecgw {

// Runs a Forwarder on a packet thread with real sockets. Destroy it only while its loop is stopped.
class ForwarderThread {
 public:
  // Each runs on the loop.
  struct Handlers {
    std::function<void(ForwarderEvents)> handle_events;
    std::function<void(Expected<void>)> handle_edge_opened;
  };

  static constexpr Duration edge_maintenance_interval = 200ms;
  // From release_edge_input() until the queues are empty and a sibling receives raw ESP.
  static constexpr Duration input_handover_time = 2 * edge_maintenance_interval;

  // loop must outlive the result. cpu_share is the share of a core that the thread may use.
  [[nodiscard]] static Expected<std::unique_ptr<ForwarderThread>> start(
      EventLoop& loop, const FrontendConfig& config, const IncarnationId& incarnation,
      double cpu_share, Handlers handlers);

  // These are thread-safe.
  void post_message(const IncarnationId& controller, const proto::ControlMessage& message);
  void set_egress_declined(bool is_declined);
  void send_edge_probes(std::vector<EdgeProbe> probes);
  // Leaves new datagrams to the other front ends of the machine, and still forwards queued ones.
  void release_edge_input();
  // A withdrawn edge is closed, so the other front ends of the machine receive its traffic.
  void set_edge_withdrawn(bool is_withdrawn);
  [[nodiscard]] const Endpoint& get_link_endpoint() const {
    return link_socket_->get_local_endpoint();
  }
  [[nodiscard]] bool is_edge_open() const { return is_edge_open_; }
  [[nodiscard]] const PacketCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::vector<Metric> collect_metrics() const;

  ~ForwarderThread();

 private:
  ForwarderThread(EventLoop& loop, EdgeConfig edge_config, Handlers handlers)
      : loop_(loop), edge_config_(std::move(edge_config)), handlers_(std::move(handlers)) {}

  Expected<void> start_thread(const FrontendConfig& config, const IncarnationId& incarnation,
                              double cpu_share);
  Expected<void> start_steering(const FrontendConfig& config, const IncarnationId& incarnation);

  // These run on the packet thread.
  TimePoint finish_iteration(TimePoint current_time);
  void open_edge();
  void maintain_edge();
  void post_events();
  void maintain_steering(TimePoint status_time);
  void set_lease(TimePoint expiry_time);

  EventLoop& loop_;
  const EdgeConfig edge_config_;
  const Handlers handlers_;
  PacketCounters counters_;
  std::atomic<bool> is_edge_open_ = false;
  std::atomic<std::size_t> tunnel_count_ = 0;
  std::unique_ptr<UdpSocket> link_socket_;
  std::unique_ptr<PacketThread> thread_;

  // Used only by the packet thread.
  std::unique_ptr<KernelSteering> steering_;  // Only on the direct path.
  std::unique_ptr<PortEdge> port_edge_;       // Only on DPDK.
  Duration lease_duration_{};
  int deferred_renewal_count_ = 0;
  std::optional<Forwarder> forwarder_;
  std::unique_ptr<SocketEdge> edge_;
  TimePoint edge_maintenance_time_;
  bool is_edge_withdrawn_ = false;
  bool is_input_released_ = false;
  bool are_events_in_flight_ = false;
};

}  // namespace ipsecgw
