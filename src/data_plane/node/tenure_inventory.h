#pragma once

#include <absl/container/btree_map.h>

#include "proto/transfer.pb.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

// The tenures that the workers of one owner are acquiring or running, by their own reports. A
// takeover counts only once it is active.
class TenureInventory {
 public:
  // Takes each worker's statuses in their order.
  void apply_status(const proto::TunnelStatus& status);

  // As NodeStatus.tenure_digest.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  [[nodiscard]] proto::NodeInventory list_tenures(const OwnerId& owner) const;

 private:
  struct Tenure {
    std::uint64_t tunnel_uid = 0;
    Epoch epoch = 0;
    TenureId lineage = 0;  // Zero until it is active.
    bool is_takeover = false;
  };

  absl::btree_map<std::pair<TunnelIndex, WorkerIndex>, Tenure> tenures_;
  std::uint64_t digest_ = 0;
};

}  // namespace ipsecgw
