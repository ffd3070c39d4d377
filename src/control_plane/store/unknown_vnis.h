#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// A key of retired_vnis that no network can have. Its record reserves every unused VNI, because the
// store has lost writes, and a member may forward a network that they created.
inline constexpr Vni unknown_vnis_key = 0;

// Returns the key and value of that record, for code that has no ClusterState.
[[nodiscard]] inline std::pair<std::string, std::string> encode_unknown_vnis_record() {
  const std::string key = get_table_prefix("retired_vnis") + format_key(unknown_vnis_key);
  return {key, encode_record(key, proto::RetiredVniRecord())};
}

}  // namespace ipsecgw
