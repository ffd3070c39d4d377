#pragma once

#include "shared/common/identifiers.h"

namespace ipsecgw {

// Returns the first epoch of a tunnel that is created at revision. Epochs advance without the
// store, so each revision leaves room for many. A reused index then starts above its earlier
// epochs.
[[nodiscard]] constexpr Epoch get_first_epoch(Revision revision) {
  return static_cast<Epoch>(revision) << 16U;
}

}  // namespace ipsecgw
