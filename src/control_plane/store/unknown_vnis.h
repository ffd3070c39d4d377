#pragma once

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// A key of retired_vnis that no network can have. Its record reserves every unused VNI, because the
// store may have lost writes, and a front end may forward a network that they created. The store
// may have lost that front end too, so its list of them needs a confirmation from outside.
inline constexpr Vni unknown_vnis_key = 0;

// Returns the key and value of that record, for code that has no ClusterState.
[[nodiscard]] inline std::pair<std::string, std::string> encode_unknown_vnis_record() {
  const std::string key = get_table_prefix("retired_vnis") + format_key(unknown_vnis_key);
  return {key, encode_record(key, proto::RetiredVniRecord())};
}

[[nodiscard]] inline bool needs_frontend_confirmation(const ClusterState& state) {
  const proto::RetiredVniRecord* record = state.retired_vnis.find_record(unknown_vnis_key);
  return record != nullptr && !record->are_frontends_confirmed();
}

// Requires needs_frontend_confirmation().
inline void add_frontend_confirmation(const ClusterState& state, Transaction& transaction) {
  proto::RetiredVniRecord record;
  record.set_are_frontends_confirmed(true);
  state.retired_vnis.add_put(transaction, unknown_vnis_key, record);
}

}  // namespace ipsecgw
