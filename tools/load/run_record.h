// The raw measurements of a run, from which the report is computed.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "load/memory_history.h"
#include "peer/environment.h"

namespace ipsecgw::load {

struct GeneratorResults {
  checker::Findings findings;
  peer::GeneratorStatistics statistics;
  std::size_t thread_count = 0;
  std::uint64_t dropped_packet_count = 0;  // By the generator's own sockets, in either direction.
  Duration machine_stall_time{};

  void merge(const GeneratorResults& other) {
    findings.merge(other.findings);
    statistics.merge(other.statistics);
    thread_count += other.thread_count;
    machine_stall_time = std::max(machine_stall_time, other.machine_stall_time);
    dropped_packet_count += other.dropped_packet_count;
  }
};

using CpuTimes = std::map<std::string, Duration>;         // By role.
using DropCounts = std::map<std::string, std::uint64_t>;  // By "role.reason".

struct EventRecord {
  std::string name;
  std::string targets;
  checker::TimeRange period;
};

struct FaultRecord {
  std::string name;
  std::vector<std::string> process_names;
  std::vector<std::string> peer_names;  // The other ends of failed links.
  TimePoint time;
  std::optional<Duration> duration;
  bool is_overlapping = false;
  bool is_exempt = false;  // From P3, P4 and P5.

  // From the fault. Set by the action measure_recovery.
  std::map<std::string, Duration> failover_steps;
  std::optional<Duration> redundancy_time;
  std::optional<Duration> takeover_time;
};

// What the controllers have seen in the store.
struct ControllerCounts {
  std::map<std::string, std::uint64_t> eviction_counts;  // By process name.
  std::uint64_t overlapping_rekey_count = 0;
};

// Summed over the flood events.
struct FloodTotals {
  double seconds = 0;
  std::uint64_t sent_count = 0;
  double readable_count = 0;   // What the front ends can read in that time.
  double committed_count = 0;  // What the flooded tunnels' commitments cover.
};

// The gateway's usage records against what the generator saw, in packets.
struct UsageComparison {
  struct TunnelCounts {
    std::uint64_t offered = 0;
    std::uint64_t delivered = 0;
    std::uint64_t excused = 0;  // Delivered just before a node that may have had the tunnel died.
    std::uint64_t reported = 0;
  };

  std::uint64_t delivered_count = 0;
  std::uint64_t reported_count = 0;
  // Both are sums over tunnels, so that the errors of two tunnels cannot cancel.
  std::uint64_t missing_count = 0;
  std::uint64_t excess_count = 0;  // A packet that was lost after its node may have been counted.

  void add_tunnel(const TunnelCounts& counts) {
    delivered_count += counts.delivered;
    reported_count += counts.reported;
    missing_count +=
        counts.delivered - std::min(counts.delivered, counts.reported + counts.excused);
    excess_count += counts.reported - std::min(counts.reported, counts.offered);
  }
};

struct HandshakeTotals {
  std::uint64_t count = 0;
  Duration time{};  // Summed over the events, each until its last handshake has ended.

  // The parts of a run work at the same time.
  void merge(const HandshakeTotals& other) {
    count += other.count;
    time = std::max(time, other.time);
  }
};

// The result of one event measure_controllers. Each maximum is over the controllers that ran.
struct ControllerUsage {
  std::size_t controller_count = 0;
  double max_core_count = 0;
  std::uint64_t max_byte_count = 0;
  double max_thread_utilization = 0;
  std::string busiest_thread;  // "PROCESS/THREAD".
};

// The API's requests of one kind.
struct RequestTotals {
  std::uint64_t count = 0;
  std::optional<Duration> max_time;

  void add_request(Duration time) {
    ++count;
    max_time = std::max(max_time, {time});
  }
};

struct RunRecord {
  std::uint64_t seed = 0;
  TimePoint start_time;  // Of the traffic.
  // Traffic continues until this time, so that every fault and move is observed in full.
  TimePoint observation_end_time;
  std::vector<std::string> errors;

  std::uint64_t tenant_count = 0;  // Both count only what had an acknowledged tunnel.
  std::uint64_t tunnel_count = 0;
  std::uint64_t refused_tunnel_count = 0;
  std::optional<double> committed_capacity_ratio;     // When the traffic starts.
  std::optional<double> min_node_packets_per_second;  // As planned, when the traffic starts.
  FloodTotals floods;
  HandshakeTotals setups;
  HandshakeTotals sign_ins;  // Those of the setups that started at a given rate.
  checker::DelayHistogram sign_in_delays;
  HandshakeTotals reconnections;  // Those of restarted peers.

  std::uint64_t move_count = 0;
  std::optional<Duration> max_drain_time;
  std::vector<EventRecord> events;  // Of an event that repeats, only the runs that were printed.
  std::vector<FaultRecord> faults;
  std::uint64_t failed_leader_count = 0;
  std::uint64_t failed_over_tunnel_count = 0;
  std::optional<std::uint64_t> failed_node_packets_per_second;

  std::map<ProcessRole, Duration> max_restart_times;
  std::optional<Duration> max_crash_recovery_time;
  RequestTotals changes;
  RequestTotals list_pages;
  std::vector<ControllerUsage> controller_usages;
  std::optional<std::uint64_t> written_record_count;
  std::uint64_t bgp_session_count = 0;  // Both are of the latest expect_routes.
  std::uint64_t bgp_prefix_count = 0;

  std::vector<std::string> refused_tenant_names;
  std::optional<Duration> max_refusal_time;
  std::optional<Duration> max_convergence_time;
  std::map<checker::TunnelId, std::uint64_t> excused_usage_counts;
  std::optional<UsageComparison> usage;

  std::optional<std::uint64_t> min_node_count;
  std::optional<std::uint64_t> max_node_count;
  std::optional<std::uint64_t> final_node_count;
  double node_seconds = 0;
  double lower_bound_node_seconds = 0;

  Duration measurement_duration{};
  CpuTimes measured_cpu_times;
  MemoryHistory idle_memory;  // One sample, before the first tunnel.
  MemoryHistory memory;
  std::vector<MemorySample> store_sizes;  // Of one member's database file.
  std::optional<ControllerCounts> initial_controller_counts;
  std::optional<ControllerCounts> final_controller_counts;
  GeneratorResults generator;
  DropCounts gateway_drops;  // For diagnosis only: no figure or verdict depends on them.
};

}  // namespace ipsecgw::load
