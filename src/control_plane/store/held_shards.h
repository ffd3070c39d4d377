#pragma once

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Whether this controller holds the shard that index selects, as far as it has heard.
[[nodiscard]] inline bool holds_shard(const ControllerContext& context, std::uint32_t index) {
  return context.state.shard_holders.get_holder(get_shard_index(index)) ==
         context.transport.get_local_member().incarnation;
}

}  // namespace ipsecgw
