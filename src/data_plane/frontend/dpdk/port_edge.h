// The ports, the steering and the redirects of a front end on DPDK.
#pragma once

#include "data_plane/dpdk/port_set.h"
#include "data_plane/frontend/dpdk/edge_redirect.h"
#include "data_plane/frontend/dpdk/port_steering.h"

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

  [[nodiscard]] PortSteering& get_steering() { return *steering_; }
  // From expiry_time on, a redirect leaves packets to another front end's, or else to the sockets.
  void set_lease(TimePoint expiry_time) {
    for (EdgeRedirect& redirect : redirects_) redirect.set_lease(expiry_time);
  }
  // Thread-safe.
  [[nodiscard]] std::vector<Metric> collect_metrics() const { return ports_->collect_metrics(); }

 private:
  std::unique_ptr<PortSet> ports_;
  std::vector<EdgeRedirect> redirects_;
  std::optional<PortSteering> steering_;
};

}  // namespace ipsecgw
