#pragma once

#include <map>
#include <string>
#include <vector>

#include "shared/common/tenure.h"

namespace ipsecgw {

// For each front-end group, the exclusive or of the tenures to which it should steer its tunnels.
class TargetDigests {
 public:
  // Replaces the tunnel's earlier target. A tenure of zero stands for none.
  void set_target(TunnelIndex index, const std::string& group, TenureId tenure) {
    if (index >= targets_.size()) targets_.resize(index + 1);
    Target& target = targets_[index];
    if (target.digest != nullptr) *target.digest ^= target.tenure;
    target = {tenure, &digests_[group]};
    *target.digest ^= tenure;
  }

  [[nodiscard]] std::uint64_t get_digest(const std::string& group) const {
    const auto position = digests_.find(group);
    return position != digests_.end() ? position->second : 0;
  }

 private:
  struct Target {
    TenureId tenure = 0;
    std::uint64_t* digest = nullptr;  // Into digests_.
  };

  std::map<std::string, std::uint64_t> digests_;
  std::vector<Target> targets_;  // By tunnel index.
};

}  // namespace ipsecgw
