#pragma once

#include <deque>
#include <map>

#include "proto/transfer.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"

namespace ipsecgw {

// The most recent owners that are known to have failed, each with the witnesses to claim from.
class FailedOwners {
 public:
  // Above the number of nodes that can fail at once.
  static constexpr std::size_t max_count = 1024;

  // Returns false, and changes nothing, if the owner is known with a witness set that is as recent.
  bool add_owner(const proto::FailedOwner& failure) {
    const OwnerId owner = to_owner_id(failure.owner());
    const auto [position, is_new] = failures_.try_emplace(owner, failure);
    if (!is_new) {
      if (get_latest_generation(failure.witness_sets()) <=
          get_latest_generation(position->second.witness_sets())) {
        return false;
      }
      position->second = failure;
      return true;
    }
    arrival_order_.push_back(owner);
    if (arrival_order_.size() > max_count) {
      failures_.erase(arrival_order_.front());
      arrival_order_.pop_front();
    }
    return true;
  }

  // Returns null if owner is unknown.
  [[nodiscard]] const proto::FailedOwner* find_owner(const OwnerId& owner) const {
    const auto position = failures_.find(owner);
    return position != failures_.end() ? &position->second : nullptr;
  }

 private:
  std::map<OwnerId, proto::FailedOwner> failures_;
  std::deque<OwnerId> arrival_order_;
};

}  // namespace ipsecgw
