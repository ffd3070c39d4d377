// The front-end groups: their capacities, and the nodes that each prefers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control_plane/placement/frontend_group.h"

namespace ipsecgw {

class FrontendGroups {
 public:
  // Each treats an unknown name as a group without front ends or commitments.
  [[nodiscard]] FrontendGroup& get_group(const std::string& name) { return groups_[name]; }
  [[nodiscard]] const FrontendGroup& get_group(const std::string& name) const;
  [[nodiscard]] const auto& get_groups() const { return groups_; }

  // Returns the group that prefers each node. The groups share the nodes in proportion to their
  // front ends, and a change of either reassigns few nodes. Every name is empty if there is only
  // one group, or if the pool is too small to divide.
  [[nodiscard]] std::vector<std::string> divide_nodes(const std::vector<OwnerId>& nodes) const;

 private:
  std::map<std::string, FrontendGroup> groups_;
};

}  // namespace ipsecgw
