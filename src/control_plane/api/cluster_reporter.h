// The JSON forms of nodes and of the cluster.
#pragma once

#include <cmath>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "control_plane/api/interruption_tracker.h"
#include "control_plane/api/redundancy_reporter.h"
#include "control_plane/membership/edge_monitor.h"
#include "control_plane/placement/reservation.h"
#include "control_plane/scheduler/frontend_usage_tracker.h"
#include "control_plane/scheduler/liveness_tracker.h"

namespace ipsecgw {

[[nodiscard]] inline double round_utilization(double value) {
  return std::round(value * 1e4) / 1e4;
}

// A utilization is a fraction of the capacity of all the node's workers.
struct NodeUsage {
  std::string_view name;  // It and failure_domain are valid until the next update of the state.
  std::string_view failure_domain;
  std::string_view state;
  std::size_t tunnel_count = 0;
  double committed_utilization = 0;
  double utilization = 0;
  double bits_per_second = 0;
};

// Keeps running totals for each node, so no report visits the tunnels.
class ClusterReporter {
 public:
  // The references must outlive this object.
  ClusterReporter(EventLoop& loop, const ClusterState& state, const LivenessTracker& liveness,
                  const FrontendUsageTracker& frontend_usage, const EdgeMonitor& edge_monitor,
                  std::reference_wrapper<const std::size_t> configured_controller_count);

  [[nodiscard]] nlohmann::json list_nodes() const;
  [[nodiscard]] nlohmann::json list_nodes(const std::set<std::string>& names) const;
  [[nodiscard]] Expected<nlohmann::json> get_node(const std::string& name) const;
  // By name. It includes lost nodes, as failed.
  [[nodiscard]] std::vector<NodeUsage> list_node_usages() const;
  [[nodiscard]] nlohmann::json describe_cluster(bool is_store_available,
                                                const StoreDiagnosis& store_diagnosis) const;

  // Returns text in the letter case of the node that has this name, if there is one.
  [[nodiscard]] Expected<std::string> parse_node_name(std::string_view text) const;
  [[nodiscard]] auto make_node_name_parser() const {
    return [this](std::string_view text) { return parse_node_name(text); };
  }

 private:
  struct Usage {
    std::size_t tunnel_count = 0;
    Rate committed;
  };
  struct CountedTunnel {
    OwnerId owner;
    Rate rate;
  };
  // The records under one name: the latest, and those of earlier owners that are still recovering.
  struct NodeSummary {
    const Stored<proto::NodeRecord>* latest = nullptr;
    OwnerId latest_owner;
    Usage usage;
    bool is_referenced = false;
  };
  using NodeSummaries = std::map<std::string, NodeSummary>;

  void count_tunnel(TunnelIndex index);
  [[nodiscard]] NodeSummaries summarize_nodes() const;
  [[nodiscard]] nlohmann::json describe_node(const NodeSummary& summary) const;
  [[nodiscard]] bool is_drained(const NodeSummary& summary) const;
  [[nodiscard]] const char* get_state(const NodeSummary& summary) const;
  // Returns the state of a node that is not both active and responsive, and otherwise null.
  [[nodiscard]] const char* find_inactive_state(const proto::NodeRecord& record) const;

  // Each adds its fields to cluster, and appends to cluster["unready_reasons"].
  void add_controller_status(nlohmann::json& cluster) const;
  void add_node_status(nlohmann::json& cluster) const;
  void add_frontend_status(nlohmann::json& cluster) const;

  const ClusterState& state_;
  const LivenessTracker& liveness_;
  const FrontendUsageTracker& frontend_usage_;
  const EdgeMonitor& edge_monitor_;
  RedundancyReporter redundancy_;
  InterruptionTracker interruptions_;
  absl::flat_hash_map<TunnelIndex, CountedTunnel> counted_tunnels_;
  absl::flat_hash_map<OwnerId, Usage> usage_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
