// Ledger entries that hold no counters, but the evidence of a RollbackGuard. Witnesses and sealed
// ledgers treat them as any other entry. The value of each is its outbound_limit, which only grows.
#pragma once

#include "shared/common/identifiers.h"

namespace ipsecgw {

// The highest creation revision of the SAs whose entries the worker has deleted. It is permanent.
inline constexpr SaId deletion_watermark_id = ~SaId{0};

// Returns the ID of the entry with the latest Successor to which the worker has released sa_id.
[[nodiscard]] constexpr SaId get_successor_entry_id(SaId sa_id) {
  return sa_id == deletion_watermark_id ? 1 : ~sa_id;
}

}  // namespace ipsecgw
