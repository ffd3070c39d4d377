// Decides whether a node on the direct path may have tunnels.
#pragma once

#include <functional>

#include "data_plane/edge_probes/next_hop_prober.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Probes the responders of every front-end group from that group's addresses. Used on one loop.
class NodeEdgeMonitor {
 public:
  struct Handlers {
    std::function<bool()> is_member;
    // Gets the first state and each different one. problem is empty while the node may have
    // tunnels.
    std::function<void(const std::string& problem)> handle_state;
    // Gets the addresses of the responders whenever they change.
    std::function<void(const std::vector<IpAddress>&)> handle_responders;
  };

  // loop and transport must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<NodeEdgeMonitor>> start(
      EventLoop& loop, Transport& transport, const OutsideInterfaces& interfaces,
      Duration failure_timeout, Handlers handlers);

  void handle_directive(const proto::EdgeDirective& directive);

 private:
  NodeEdgeMonitor(EventLoop& loop, Transport& transport, OutsideInterfaces interfaces,
                  Duration failure_timeout, Handlers handlers, NextHopProber next_hops);

  void run_round();
  void publish_state();

  EventLoop& loop_;
  Transport& transport_;
  const OutsideInterfaces interfaces_;
  const Handlers handlers_;
  const Duration round_interval_;
  NextHopProber next_hops_;
  EdgeProber prober_;
  std::optional<std::string> problem_;
  std::vector<IpAddress> responders_;
  Timer timer_;
};

// Tells the controllers that a node on the relay can take the tunnels of any direct node.
class RelayNodeReporter {
 public:
  // loop and transport must outlive this object.
  RelayNodeReporter(EventLoop& loop, Transport& transport, std::function<bool()> is_member);

 private:
  std::uint64_t report_count_ = 0;
  Timer timer_;
};

}  // namespace ipsecgw
