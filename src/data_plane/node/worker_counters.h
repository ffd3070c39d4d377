// What one worker thread counts. Any thread may read it, and it outlives the node's owners.
#pragma once

#include <span>

#include "shared/common/metrics.h"
#include "shared/ledger/ledger_replicator.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

struct TrafficCounters {
  Counter packets;
  Counter bytes;  // Of inner IP packets.

  void count_packet(std::size_t size) {
    packets.increment();
    bytes.increment(size);
  }
};

struct WorkerCounters {
  TrafficCounters inbound;
  TrafficCounters outbound;
  Counter buffered_packets;
  Counter forwarded_packets;
  Counter activations;
  Counter releases;
  Counter drain_timeouts;
  Counter pauses;  // Activations for which packets had waited.
  Counter pause_nanoseconds;
  std::atomic<std::size_t> tunnel_count = 0;
  std::atomic<std::size_t> ledger_entry_count = 0;
  ReplicatorCounters ledger;
  DropCounters drops;
};

// Returns the node's Prometheus metrics, summed over workers.
[[nodiscard]] std::vector<Metric> collect_worker_metrics(
    std::span<const WorkerCounters* const> workers);

}  // namespace ipsecgw
