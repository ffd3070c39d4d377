#pragma once

#include <set>

#include "load/run_record.h"
#include "management/local_cluster/local_cluster.h"

namespace ipsecgw::load {

// Sums the nonzero drop counters on the processes' /metrics pages. Omits a process that does not
// answer, as a killed or paused one cannot.
[[nodiscard]] DropCounts fetch_drop_counts(std::span<const LocalProcess> processes);

// Takes each count from the controller that has seen the most. Returns nullopt if none answers.
[[nodiscard]] std::optional<ControllerCounts> fetch_controller_counts(
    std::span<const LocalProcess> processes);

// Returns the time of each step of the latest failover that controller has seen.
[[nodiscard]] std::map<std::string, WallTime> fetch_failover_steps(const LocalProcess& controller);

// Returns the packets that node has forwarded, or zero if it does not answer.
[[nodiscard]] double fetch_packet_count(const LocalProcess& node);

// Returns the names of the witnesses that node uses.
[[nodiscard]] std::set<std::string> fetch_witness_names(const LocalProcess& node);

// Whether controllers together run every shard and the scheduler.
[[nodiscard]] bool hold_all_leases(std::span<const LocalProcess> controllers);

// Whether process says that it runs the scheduler or leads the store.
[[nodiscard]] bool is_leader(const LocalProcess& process);

// Whether the front end forwards packets and reaches most nodes.
[[nodiscard]] bool is_frontend_healthy(const Endpoint& metrics_endpoint);

// Whether process does its work: it is ready, and a controller also has shards or the role of the
// scheduler or its standby.
[[nodiscard]] bool is_ready(const LocalProcess& process);

// Whether a store member has caught up, votes and knows a leader.
[[nodiscard]] bool is_voting(const LocalProcess& member);

}  // namespace ipsecgw::load
