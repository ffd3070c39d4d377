// The eviction rule: keep the largest set of members that reach each other and the store.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "shared/rpc/transport.h"

namespace ipsecgw {

// Who reports whom as unreachable, at one instant. The scheduler stands for the store.
struct ReachabilityGraph {
  static constexpr std::size_t scheduler_index = 0;

  struct Vertex {
    Role role = Role::node;
    std::string_view name;
    std::string_view domain;
    std::string_view frontend_group;
    // Of a node: the failure domains, besides its own, from which it is observed.
    std::size_t observer_domain_count = 0;
    bool is_status_overdue = false;
    bool is_domain_degraded = false;     // Its failure domain has already lost a member.
    std::vector<std::size_t> reporters;  // Indexes of the vertices that report this one.
  };

  // Whether reporters are two or more, from two failure domains if so many observe the subject.
  [[nodiscard]] bool is_confirmed(std::size_t subject,
                                  std::span<const std::size_t> reporters) const;
  // As is_confirmed(), but not by front ends alone: the node has stopped or is wholly cut off.
  [[nodiscard]] bool is_down(std::size_t subject, std::span<const std::size_t> reporters) const;

  std::vector<Vertex> vertices;
};

enum class Reachability {
  connected,  // In the set.
  excluded,   // It has a broken link to a member of the set.
  // An observer of the whole pool that misses most of the nodes that are not down. Its reports
  // exclude nobody.
  cut_off,
};

// Returns the reachability of each vertex. A set counts as larger first by its whole sites and
// failure domains, because the pool's reserve covers one domain, and then by its members. The
// search is greedy, since an exact one is NP-hard. Its time is that of a scan of the graph for each
// excluded domain.
[[nodiscard]] std::vector<Reachability> find_connected_set(const ReachabilityGraph& graph);

}  // namespace ipsecgw
