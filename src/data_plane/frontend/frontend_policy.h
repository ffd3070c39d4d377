#pragma once

#include <optional>
#include <vector>

#include "data_plane/frontend/health_checks.h"
#include "data_plane/frontend/ingress_monitor.h"
#include "data_plane/steering/frontend_control.h"
#include "data_plane/steering/packet_router.h"
#include "shared/common/liveness_monitor.h"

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
    bool holds_virtual_addresses = false;
    bool has_lost_routers = false;  // Of one side.
    bool has_lost_link = false;     // A standby's route to a virtual address has left its link.
    // Where each side receives probes from other machines.
    PerEdgeSide<std::optional<Endpoint>> probe_endpoints;
    PerEdgeSide<EdgeInput> inputs;  // Since the previous observation.
    // Totals of the datagrams sent at the edge, and of those that overload left unread.
    std::uint64_t sent_count = 0;
    std::uint64_t overflow_count = 0;
  };

  struct Decision {
    bool is_ready = false;     // It can take over the traffic of a sibling.
    bool is_yielding = false;  // It leaves the traffic to other machines.
    bool is_edge_withdrawn = false;
    bool is_standby = false;  // Nodes are to send through other front ends.
    std::vector<EdgeProbe> probes;
    std::optional<proto::ControlMessage> report;  // An EdgeReport for every controller.
  };

  FrontendPolicy(const proto::FrontendRecord& frontend, AddressLocation address_location,
                 Duration failure_timeout, TimePoint start_time);

  // Returns the part of an observation that does not depend on sockets or signals.
  [[nodiscard]] static Observation make_observation(const ForwarderEvents& events,
                                                    const FrontendControl& control,
                                                    const PacketCounters& counters);

  void handle_directive(const proto::EdgeDirective& directive);
  // Call it at least once per heartbeat_interval, and only while no thread of the front end hangs.
  [[nodiscard]] Decision handle_observation(const Observation& observation, TimePoint current_time);

  // The result may be used on any thread.
  [[nodiscard]] const HealthChecks& get_health_checks() const { return health_; }

 private:
  [[nodiscard]] bool is_directive_expired() const;
  [[nodiscard]] proto::EdgeReport make_report(const Observation& observation, bool is_ready);

  const AddressLocation address_location_;
  LivenessMonitor liveness_;
  HealthChecks health_;
  IngressMonitor ingress_;
  bool has_opened_edge_ = false;
  std::uint64_t overflow_count_ = 0;
  proto::EdgeReport report_;
  proto::EdgeDirective directive_;
  Duration directive_time_{};  // On liveness_.
};

}  // namespace ipsecgw
