#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

namespace ipsecgw::load {

// The names of the processes that events have left in each state.
struct ProcessChanges {
  std::set<std::string> killed;
  std::set<std::string> paused;
  std::set<std::string> draining;
  std::set<std::string> externally_failed;
  std::set<std::string> with_slow_disk;
  // The PIDs of the front ends that have resumed from a pause since the cluster last recovered.
  std::map<std::string, pid_t> resumed_frontends;

  [[nodiscard]] bool is_stopped(const std::string& name) const {
    return killed.contains(name) || paused.contains(name) || externally_failed.contains(name);
  }
};

}  // namespace ipsecgw::load
