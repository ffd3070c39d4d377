#include "management/local_cluster/core_partition.h"

#include <sched.h>

#include <algorithm>

namespace ipsecgw {
namespace {

constexpr std::uint32_t min_node_count = 100;
constexpr std::size_t min_core_count = 16;

// Of every 32 cores, in proportion to their use in scenarios/full_scale.yaml. Nodes get the rest.
constexpr std::size_t total_share = 32;
constexpr std::size_t relay_edge_share = 13;
constexpr std::size_t direct_edge_share = 9;  // Nodes send for themselves.
constexpr std::size_t control_plane_share = 6;
// Each controller after the third takes its share from the others, in proportion to theirs.
constexpr std::size_t share_per_controller = 2;
constexpr std::size_t max_control_plane_share = 12;

CoreIndexes list_thread_cores() {
  cpu_set_t mask{};
  IPSECGW_CHECK(sched_getaffinity(0, sizeof(mask), &mask) == 0, "errno={}", errno);
  CoreIndexes cores;
  for (int index = 0; index < CPU_SETSIZE; ++index) {
    if (CPU_ISSET(index, &mask)) cores.push_back(index);
  }
  return cores;
}

void set_thread_affinity(const CoreIndexes& cores) {
  if (cores.empty()) return;
  cpu_set_t mask{};
  for (const int index : cores) CPU_SET(index, &mask);
  sched_setaffinity(0, sizeof(mask), &mask);  // A failure costs only speed.
}

bool set_thread_policy(int policy) {
  const sched_param parameters{};
  return sched_setscheduler(0, policy, &parameters) == 0;
}

}  // namespace

const CoreIndexes& CorePartition::get_role_cores(ProcessRole role) const {
  if (role == ProcessRole::frontend) return edge;
  return role == ProcessRole::node ? nodes : control_plane;
}

const CoreIndexes& get_process_cores() {
  static const CoreIndexes cores = list_thread_cores();
  return cores;
}

CorePartition partition_cores(const LocalClusterOptions& options, const CoreIndexes& cores) {
  // The provisioner starts nodes from a controller, whose cores they would inherit.
  if (options.node_count < min_node_count || options.get_pool_options().max_node_count > 0 ||
      cores.size() < min_core_count) {
    return {};
  }
  auto next_core = cores.begin();
  const auto take_cores = [&](std::size_t share) {
    const auto first_core = next_core;
    std::advance(next_core, cores.size() * share / total_share);
    return CoreIndexes(first_core, next_core);
  };
  const std::size_t controllers_share = std::clamp(share_per_controller * options.controller_count,
                                                   control_plane_share, max_control_plane_share);
  const std::size_t edge_share = options.uses_direct_path() ? direct_edge_share : relay_edge_share;
  return {.edge = take_cores(edge_share * (total_share - controllers_share) /
                             (total_share - control_plane_share)),
          .control_plane = take_cores(controllers_share),
          .nodes = CoreIndexes(next_core, cores.end())};
}

ScopedCoreAffinity::ScopedCoreAffinity(const CoreIndexes& cores)
    : previous_cores_(list_thread_cores()) {
  set_thread_affinity(cores);
  has_changed_policy_ =
      !cores.empty() && sched_getscheduler(0) == SCHED_OTHER && set_thread_policy(SCHED_BATCH);
}

ScopedCoreAffinity::~ScopedCoreAffinity() {
  set_thread_affinity(previous_cores_);
  if (has_changed_policy_) set_thread_policy(SCHED_OTHER);
}

}  // namespace ipsecgw
