#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Splits the processes into two random sides while SAs are rekeyed. One side keeps the store, and
// the peers reach both. No two IKE messages may have one message ID, and every tunnel must carry
// packets soon after the repair, without waiting for its peer to reconnect.
[[nodiscard]] RunResult run_with_split(ClusterOptions options);

}  // namespace ipsecgw::simulator
