// Chooses a tunnel's worker and its fallback. docs/capacity.md describes the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <random>

#include "control_plane/placement/node_pool.h"
#include "shared/common/error.h"

namespace ipsecgw {

enum class CapacityCheck {
  enforce,
  enforce_with_load,  // For optional moves: the worker's load must also stay within the fill limit.
  // A tunnel may use the failure reserve. A fallback need cover only the loss of the tunnel's node.
  enforce_without_reserve,
  skip,
};

// Compares a bounded sample of the nodes, so a choice costs the same in any large
// pool, and is exact in a small one. It fails, with ErrorCode::resource_exhausted and what is
// short, only after it has tried every node. The pool must not hold the reservation of the tunnel
// itself.
class PlacementPolicy {
 public:
  using NodeFilter = absl::FunctionRef<bool(const PoolNode&)>;

  PlacementPolicy(const NodePool& pool, std::uint64_t seed) : pool_(pool), engine_(seed) {}

  // Prefers, in this order: a node with capacity for the tunnel's load, a node of its front-end
  // group, the failure domain with the fewest of the tenant's tunnels per node, the least utilized
  // node, and on it the least utilized worker. In a large pool, all tunnels of a draining node have
  // the same small sample.
  [[nodiscard]] Expected<WorkerId> select_worker(const TunnelReservation& tunnel,
                                                 NodeFilter is_candidate, CapacityCheck check);

  // Considers the nodes outside tunnel.domain that are not draining. Prefers the node, and on it
  // the worker, that would inherit least from that domain. All tunnels of one node have the same
  // small sample, which grows as the nodes in it come to inherit much.
  [[nodiscard]] Expected<WorkerId> select_fallback(const TunnelReservation& tunnel,
                                                   CapacityCheck check) {
    return search_fallback(tunnel, check, /*explains_refusal=*/true);
  }
  // The same without an explanation, which costs dozens of searches.
  [[nodiscard]] std::optional<WorkerId> find_fallback(const TunnelReservation& tunnel,
                                                      CapacityCheck check) {
    const Expected<WorkerId> fallback = search_fallback(tunnel, check, /*explains_refusal=*/false);
    return fallback ? std::optional(*fallback) : std::nullopt;
  }

 private:
  [[nodiscard]] Expected<WorkerId> search_fallback(const TunnelReservation& tunnel,
                                                   CapacityCheck check, bool explains_refusal);

  const NodePool& pool_;
  std::mt19937_64 engine_;
};

}  // namespace ipsecgw
