#pragma once

#include "simulator/faults.h"

namespace ipsecgw::simulator {

// Checks, for as long as it exists, that the scheduler evicts no more than a fault requires.
class EvictionMonitor {
 public:
  // All evicted nodes and front ends must be within one of permitted_sets. cluster must outlive
  // this object.
  EvictionMonitor(Cluster& cluster, std::vector<Processes> permitted_sets);

  // Returns whether process was evicted and has not been a member since.
  [[nodiscard]] bool is_evicted(const Process& process) const {
    return evicted_names_.contains(process.get_name());
  }
  // Returns whether node is evicted, or is drained for loss and no placement names it.
  [[nodiscard]] bool is_out_of_service(const Process& node) const;

 private:
  void record_change(const std::string& name, bool was_member, bool is_member);

  Cluster& cluster_;
  std::vector<Processes> permitted_sets_;  // Those that contain every process evicted so far.
  std::set<std::string> evicted_names_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw::simulator
