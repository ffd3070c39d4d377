#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Without controllers or without the store, a tunnel's node loses two or three witnesses in turn,
// under P3. It may then die too, and its tunnel must keep its child SA although the stored witness
// set is outdated. options has three failure domains or more.
[[nodiscard]] RunResult run_with_witness_losses(ClusterOptions options);

}  // namespace ipsecgw::simulator
