// The scheduler's model of the front-end groups: their capacity, and what is committed on them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control_plane/placement/reservation.h"
#include "proto/membership.pb.h"
#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

class FrontendGroups {
 public:
  void add_frontend(const proto::FrontendRecord& record);
  void remove_frontend(const proto::FrontendRecord& record);

  void add_commitment(const std::string& group, const Rate& rate) { commitments_[group] += rate; }
  void remove_commitment(const std::string& group, const Rate& rate) {
    commitments_[group] -= rate;
  }

  // Checks that one tunnel's commitment can change from previous_rate to rate, also after the loss
  // of any one failure domain. A group without front ends has no known limit.
  [[nodiscard]] Expected<void> check_capacity(const std::string& group, const Rate& previous_rate,
                                              const Rate& rate) const;

  // Returns the group that prefers each node. The groups share the nodes in proportion to their
  // front ends, and a change of either reassigns few nodes. Every name is empty if there is only
  // one group, or if the pool is too small to divide.
  [[nodiscard]] std::vector<std::string> divide_nodes(const std::vector<OwnerId>& nodes) const;

 private:
  struct Frontend {
    std::string name;
    std::string failure_domain;
    CapacityModel capacity;
  };
  using Members = std::map<IncarnationId, Frontend>;

  [[nodiscard]] static std::size_t count_survivors(const Members& members);

  std::map<std::string, Members> members_;  // No group is empty.
  std::map<std::string, Rate> commitments_;
};

}  // namespace ipsecgw
