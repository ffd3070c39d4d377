#pragma once

#include <vector>

#include "checker/findings.h"

namespace ipsecgw::checker {

inline constexpr Duration outage_limit = 3s;
inline constexpr Duration probe_interval = 50ms;
// A packet that takes longer counts as delayed by any fault under observation.
inline constexpr Duration long_delay_threshold = 250ms;

// A fault is observed until this long after outage_limit or the end of its outage, if that is
// later.
inline constexpr Duration recovery_confirmation_time = 1s;
inline constexpr Duration min_fault_observation_time = outage_limit + recovery_confirmation_time;

// Measures one tunnel's outages: the time from a fault until the last packet that it lost was sent,
// or that it delayed arrived, in the worse direction.
//
// An overloaded gateway sheds and queues packets all the time, so no outage would ever end. With
// Findings::is_overload_expected, the losses and short delays that follow a direction's first
// delivery are therefore not the fault's, which leaves them to the check of the commitment.
class OutageMeter {
 public:
  OutageMeter(TunnelId tunnel, Findings& findings) : tunnel_(tunnel), findings_(findings) {}

  // The outage of an exempt fault is measured, but does not count toward Findings::max_outage.
  void add_fault(TimePoint fault_time, bool is_exempt);

  // The packets that an independent fault loses also count toward Findings::collateral_losses.
  void set_independent(TimePoint fault_time);
  void clear_independence();

  // Takes packets in the order of sending. Returns whether a fault lost or delayed this one.
  // A packet of an exempt period counts only for exempt faults, and any other only for the rest.
  bool add_packet(const PacketRecord& packet, bool is_exempt);

  // Reports the outages that no packet sent at or after time can extend.
  void finalize_until(TimePoint time);

 private:
  struct Outage {
    TimePoint begin;
    TimePoint end;
    TimePoint interruption_end;  // As end, but of the lost and the long delayed packets only.
    bool is_exempt = false;
    bool is_independent = false;
    PerDirection<bool> has_backlog;  // The outage affected the latest packet.
    PerDirection<bool> has_resumed;  // Tracked only if overload is expected.

    [[nodiscard]] bool is_adjacent(const PacketRecord& packet) const;
    // Extends the outage if it affected packet, and returns whether it did.
    bool add_packet(const PacketRecord& packet, Duration baseline_delay);
  };

  TunnelId tunnel_;
  Findings& findings_;
  std::vector<Outage> outages_;
};

}  // namespace ipsecgw::checker
