#pragma once

#include <optional>

#include "proto/placement.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

// Returns the worker of the last stored activation. placement may be null.
[[nodiscard]] inline std::optional<WorkerId> find_activated_worker(
    const proto::PlacementRecord* placement) {
  if (placement == nullptr) return std::nullopt;
  if (placement->is_active()) return to_worker_id(placement->worker());
  if (placement->predecessors().empty()) return std::nullopt;
  return to_worker_id(placement->predecessors(0).worker());
}

}  // namespace ipsecgw
