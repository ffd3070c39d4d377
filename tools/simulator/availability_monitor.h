#pragma once

#include "simulator/tunnel_fleet.h"

namespace ipsecgw::simulator {

// Checks P3 for as long as it exists: no acknowledged tunnel is silent in a direction for
// checker::outage_limit, and no peer renegotiates. Every open tunnel must send in both directions
// at least once per sample_interval, which is also the resolution of the recorded outages.
class AvailabilityMonitor {
 public:
  static constexpr Duration sample_interval = 100ms;

  // Both arguments must outlive this object.
  AvailabilityMonitor(Cluster& cluster, TunnelFleet& fleet);

  // For faults beyond P3 that can take the write quorum of a surviving node's witnesses.
  void allow_one_renegotiation();

 private:
  // Excuses one renegotiation of one of these tunnels, until 3 s after their acknowledgement.
  struct Allowance {
    std::set<TunnelId> tunnels;
    TimePoint deadline;
  };

  void add_allowance(std::set<TunnelId> tunnels);
  void check_renegotiations();
  void observe_unplaced_tunnel(TunnelId id);
  void check_tunnels();
  void observe_handshake(const Member& sender, const proto::ControlMessage& message);
  void observe_status(const proto::TunnelStatus& status);

  Cluster& cluster_;
  TunnelFleet& fleet_;
  // Each tunnel has yet to deliver, in some direction, a packet that was sent after this time.
  std::map<TunnelId, TimePoint> silence_start_times_;
  // The controller that answered IKE_SA_INIT, until another has continued the handshake.
  std::map<ike::IkeSpi, IncarnationId> handshake_origins_;
  std::set<std::uint64_t> replaced_lineages_;
  std::set<TunnelId> excused_tunnels_;
  std::set<TunnelId> unplaced_tunnels_;
  std::vector<Allowance> allowances_;
  std::uint64_t checked_renegotiation_count_ = 0;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw::simulator
