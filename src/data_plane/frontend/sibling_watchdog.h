#pragma once

#include <map>
#include <set>

#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Kills a hung sibling: a front end that shares this one's edge ports by SO_REUSEPORT. The kernel
// gives a socket its share of the senders until it is closed, even if nothing reads from it.
//
// Only a running front end kills another, and the time of its own stalls does not count, so a stall
// of the whole machine kills none. See journal/front-end-loss.md.
//
// Each watchdog listens on an abstract Unix socket, whose scope is the network namespace like that
// of the ports. A probe is a connection to it, on which the listener answers whether it is healthy.
class SiblingWatchdog {
 public:
  static constexpr int max_frontend_count = 64;

  // Siblings pass the same edge_endpoint. A probe may stay unanswered for watchdog_timeout.
  [[nodiscard]] static Expected<SiblingWatchdog> open(const Endpoint& edge_endpoint,
                                                      Duration failure_timeout,
                                                      TimePoint current_time);

  // Call each at least once per heartbeat_interval. Neither blocks.
  void answer_probes(bool is_healthy);
  void kill_hung_siblings(TimePoint current_time);
  // The part of kill_hung_siblings() that updates has_healthy_sibling().
  void probe_siblings();

  [[nodiscard]] bool has_sibling() const { return !probes_.empty(); }
  [[nodiscard]] bool has_healthy_sibling() const { return !healthy_indexes_.empty(); }
  // The lowest index that no sibling had in open().
  [[nodiscard]] std::size_t get_index() const { return static_cast<std::size_t>(index_); }

 private:
  struct Probe {
    FileDescriptor connection;
    Duration start_time;  // On liveness_.
  };

  SiblingWatchdog(const Endpoint& edge_endpoint, int index, FileDescriptor listener,
                  Duration failure_timeout, TimePoint current_time);

  void start_probe(int sibling_index);

  Endpoint edge_endpoint_;
  int index_;
  FileDescriptor listener_;
  LivenessMonitor liveness_;
  std::map<int, Probe> probes_;  // By sibling index.
  std::set<int> healthy_indexes_;
};

}  // namespace ipsecgw
