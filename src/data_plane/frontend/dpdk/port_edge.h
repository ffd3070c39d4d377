// The ports, the steering and the redirects of a front end on DPDK.
#pragma once

#include "data_plane/dpdk/port_set.h"
#include "data_plane/frontend/dpdk/edge_redirect.h"
#include "data_plane/frontend/dpdk/steering_group.h"

namespace ipsecgw {

class PortEdge {
 public:
  // Call it before thread starts, and before any other input is added. Every reference must outlive
  // the result.
  [[nodiscard]] static Expected<std::unique_ptr<PortEdge>> open(const FrontendConfig& config,
                                                                LinkMemberId frontend,
                                                                UdpSocket& link_socket,
                                                                PacketThread& thread,
                                                                PacketCounters& counters);

  ~PortEdge() { stop_threads(); }

  [[nodiscard]] SteeringGroup& get_steering() { return *steering_; }
  // Starts the threads of the queues after the first. Each discards its input after stall_timeout.
  [[nodiscard]] Expected<void> start_threads(const FrontendConfig& config, Duration stall_timeout);
  void stop_threads();
  // Runs task on the last of those threads, after it has passed all others, or at once if there is
  // none. Thread-safe.
  void pass_through_threads(Task task, std::size_t first_index = 0);
  // From expiry_time on, a redirect leaves packets to another front end's, or else to the sockets.
  void set_lease(TimePoint expiry_time) {
    for (EdgeRedirect& redirect : redirects_) redirect.set_lease(expiry_time);
  }
  // Thread-safe.
  [[nodiscard]] std::vector<Metric> collect_metrics() const { return ports_->collect_metrics(); }

 private:
  struct SteeringThread {
    PacketCounters counters;
    PortSteering* steering = nullptr;
    std::unique_ptr<PacketThread> thread;
  };

  std::deque<SteeringThread> threads_;
  std::unique_ptr<PortSet> ports_;
  std::vector<EdgeRedirect> redirects_;
  std::optional<SteeringGroup> steering_;
};

}  // namespace ipsecgw
