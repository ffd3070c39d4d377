#pragma once

#include "data_plane/edge_probes/edge_prober.h"
#include "data_plane/edge_probes/edge_side.h"
#include "data_plane/frontend/health_checks.h"
#include "data_plane/frontend/ingress_monitor.h"
#include "data_plane/steering/frontend_control.h"
#include "data_plane/steering/packet_router.h"

namespace ipsecgw {

// Where the addresses of a front-end group are.
enum class AddressLocation : std::uint8_t { every_machine, one_machine, load_balancer };

// Decides whether a front end attracts traffic: from the outside through its health checks, from
// its siblings by keeping its edge open, and from the nodes by answering their probes. Sans-I/O.
class FrontendPolicy {
 public:
  struct Observation {
    HealthChecks::Status status;
    bool is_stopping = false;
    bool has_healthy_sibling = false;  // On the same machine.
    bool is_vrrp_backup = false;       // Another machine is to hold the virtual addresses.
    std::string interface_problem;
    std::vector<proto::EdgePath> paths;  // Those that it can probe.
    EdgeInput input;                     // Since the previous observation.
    // Totals of the datagrams sent at the edge, and of those that overload left unread.
    std::uint64_t sent_count = 0;
    std::uint64_t overflow_count = 0;
  };

  struct Decision {
    bool is_ready = false;       // It can take over the traffic of a sibling.
    bool takes_traffic = false;  // It can also take over that of another machine.
    bool is_edge_withdrawn = false;
    bool declines_egress = false;  // Nodes are to send through other front ends.
    EdgeProber::Round round;
  };

  FrontendPolicy(const proto::FrontendRecord& frontend, AddressLocation address_location,
                 Duration failure_timeout, TimePoint start_time);

  // Returns the part of an observation that does not depend on sockets or signals.
  [[nodiscard]] static Observation make_observation(const ForwarderEvents& events,
                                                    const FrontendControl& control,
                                                    const PacketCounters& counters);

  void handle_directive(const proto::EdgeDirective& directive) {
    prober_.handle_directive(directive);
  }
  // Call it at least once per heartbeat_interval, and only while no thread of the front end hangs.
  [[nodiscard]] Decision handle_observation(const Observation& observation, TimePoint current_time);

  // The result may be used on any thread.
  [[nodiscard]] const HealthChecks& get_health_checks() const { return health_; }

 private:
  [[nodiscard]] proto::EdgeReport make_report(const Observation& observation, bool is_ready);
  // Returns whether a side that has had replies to the machine's own address no longer gets any.
  [[nodiscard]] bool detect_lost_side(const EdgeInput& input, const EdgeProber::Round& round);

  const proto::FrontendRecord frontend_;
  const AddressLocation address_location_;
  HealthChecks health_;
  IngressMonitor ingress_;
  EdgeProber prober_;
  PerEdgeSide<std::optional<int>> unanswered_round_counts_;  // From the first such reply.
  bool has_opened_edge_ = false;
  std::uint64_t overflow_count_ = 0;
};

// Returns the path from the group's endpoint to each responder of a side.
[[nodiscard]] std::vector<proto::EdgePath> list_group_paths(
    const proto::FrontendGroupRecord& group, const PerEdgeSide<std::vector<Endpoint>>& responders);

}  // namespace ipsecgw
