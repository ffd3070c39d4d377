// What a tunnel's session record says about BGP. In each function, session may be null.
#pragma once

#include <absl/strings/ascii.h>

#include "control_plane/store/bgp_settings.h"
#include "proto/session.pb.h"

namespace ipsecgw {

// The result is empty for a tunnel without BGP.
[[nodiscard]] inline const proto::BgpRecord& get_bgp_record(const proto::TunnelRecord& tunnel,
                                                            const proto::SessionRecord* session) {
  return has_bgp(tunnel) && session != nullptr ? session->bgp()
                                               : proto::BgpRecord::default_instance();
}

// Returns the record whose learned routes front ends use. It is empty without a child SA, because
// the routes would then only hide other tunnels' shorter prefixes.
[[nodiscard]] inline const proto::BgpRecord& get_routing_bgp_record(
    const proto::TunnelRecord& tunnel, const proto::SessionRecord* session) {
  return get_bgp_record(tunnel,
                        session != nullptr && session->child_sa_count() > 0 ? session : nullptr);
}

// Returns "idle", "connect", "open_confirm" or "established".
[[nodiscard]] inline std::string get_bgp_state_name(proto::BgpState state) {
  constexpr std::string_view prefix = "BGP_STATE_";
  return absl::AsciiStrToLower(proto::BgpState_Name(state)).erase(0, prefix.size());
}

}  // namespace ipsecgw
