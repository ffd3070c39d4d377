// The division of a machine's cores among the roles of a large local cluster.
//
// In a deployment each role has machines of its own. On one busy machine, the kernel stops looking
// for an idle core at a wake-up, so the few threads that every packet needs queue behind each other
// and behind hundreds of nodes. See journal/full-scale.md.
#pragma once

#include "management/local_cluster/local_cluster.h"

namespace ipsecgw {

using CoreIndexes = std::vector<int>;

struct CorePartition {
  // Front ends, and a load generator. They share these, because a thread with a core of its own
  // could not leave it when another program takes it.
  CoreIndexes edge;
  CoreIndexes control_plane;  // Controllers and store members.
  CoreIndexes nodes;

  [[nodiscard]] const CoreIndexes& get_role_cores(ProcessRole role) const;
};

// Returns the cores that the process could use at the first call, whatever restricts a thread
// later.
[[nodiscard]] const CoreIndexes& get_process_cores();

// Returns empty sets, which restrict nothing, unless options describes a fixed pool of at least 100
// nodes and cores has at least 16 elements.
[[nodiscard]] CorePartition partition_cores(const LocalClusterOptions& options,
                                            const CoreIndexes& cores = get_process_cores());

// Restricts the calling thread to cores, unless that is empty, until it is destroyed. Threads and
// processes that start meanwhile keep the restriction. They also get SCHED_BATCH, without which the
// wake-ups of hundreds of idle nodes preempt a busy worker for over half of its time.
class ScopedCoreAffinity {
 public:
  explicit ScopedCoreAffinity(const CoreIndexes& cores);
  ScopedCoreAffinity(const ScopedCoreAffinity&) = delete;
  ScopedCoreAffinity& operator=(const ScopedCoreAffinity&) = delete;
  ~ScopedCoreAffinity();

 private:
  CoreIndexes previous_cores_;
  bool has_changed_policy_ = false;
};

}  // namespace ipsecgw
