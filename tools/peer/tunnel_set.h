#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <queue>

#include "peer/simulated_tunnel.h"

namespace ipsecgw::peer {

using TunnelCommand = std::function<void(SimulatedTunnel& tunnel, TimePoint time)>;

// The simulated tunnels of one thread: it routes datagrams to them and orders their deadlines.
// Sans-I/O and deterministic.
class TunnelSet {
 public:
  // environment outlives this object.
  explicit TunnelSet(Environment& environment) : environment_(environment) {}

  void add_tunnel(const TunnelConfig& config, const TunnelPorts& ports);

  [[nodiscard]] const SimulatedTunnel& get_tunnel(TunnelId id) const {
    return entries_by_id_.at(id)->tunnel;
  }
  void apply_command(TimePoint time, TunnelId id, const TunnelCommand& command);

  // Each takes a datagram that reached a port of that kind at arrival_time.
  void handle_peer_datagram(TimePoint time, TimePoint arrival_time,
                            const ReceivedDatagram& datagram);
  void handle_vtep_datagram(TimePoint arrival_time, const ReceivedDatagram& datagram);

  // Serves the one tunnel with the earliest deadline, if it is due.
  void handle_next_timeout(TimePoint time);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return timers_.empty() ? TimePoint::max() : timers_.top().deadline;
  }

 private:
  struct Entry {
    Entry(const TunnelConfig& config, const TunnelPorts& ports, Environment& environment)
        : tunnel(config, ports, environment) {}

    TimePoint deadline = TimePoint::max();  // A timer with another deadline is obsolete.
    SimulatedTunnel tunnel;
  };
  struct TimerEntry {
    TimePoint deadline;
    Entry* entry;

    bool operator>(const TimerEntry& other) const { return deadline > other.deadline; }
  };

  void arm_timer(Entry& entry);

  Environment& environment_;
  std::deque<Entry> entries_;
  absl::flat_hash_map<TunnelId, Entry*> entries_by_id_;
  absl::flat_hash_map<Endpoint, Entry*> entries_by_peer_endpoint_;
  std::priority_queue<TimerEntry, std::vector<TimerEntry>, std::greater<>> timers_;
};

}  // namespace ipsecgw::peer
