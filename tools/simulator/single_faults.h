// Every single fault of each topology that the manual supports, with and without the store.
#pragma once

#include "simulator/trace.h"

namespace ipsecgw::simulator {

// Three sites with a controller each. One of them may have no node and no front end.
struct Topology {
  enum class Domains {
    sites,      // Each site is a failure domain.
    zones,      // Likewise, and each node has a rack of its own.
    processes,  // Each process is a failure domain, and nothing names the sites.
  };

  std::string_view name;
  Domains domains = Domains::sites;
  std::vector<std::size_t> node_counts;  // By site. Each site with nodes has a front end.
};

struct SingleFault {
  enum class Kind {
    crash,
    pause,
    isolation,    // The targets reach only each other.
    cut,          // The targets and the peers do not reach each other.
    one_way_cut,  // The peers receive nothing from the targets. TCP then stalls in both directions.
  };

  Topology topology;
  std::size_t scheduler_site = 0;
  bool has_store = true;
  Kind kind = Kind::crash;
  std::vector<std::string> targets;  // Names of processes.
  std::vector<std::string> peers;
  // Otherwise only safety and the recovery after the repair are checked.
  bool must_resume = true;
  // All evicted processes must be within one of these. Empty if that is not checked.
  std::vector<std::vector<std::string>> evictable_sets{};

  [[nodiscard]] std::string to_string() const;
};

[[nodiscard]] std::vector<SingleFault> list_single_faults();

// Every node has a tunnel. Checks what a seeded run checks, and P3 if fault.must_resume. seed
// decides the latencies, the data paths, the witnesses and the time of the fault.
[[nodiscard]] RunResult run_single_fault(const SingleFault& fault, std::uint64_t seed,
                                         bool is_verbose = false);

}  // namespace ipsecgw::simulator
