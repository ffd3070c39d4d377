#include "control_plane/controller/frontend_introduction.h"

#include "control_plane/membership/node_records.h"

namespace ipsecgw {

void introduce_frontend(ControllerContext& context, const proto::FrontendStatus& status) {
  const ClusterState& state = context.state;
  if (state.frontends.find_entry(to_incarnation_id(status.frontend().incarnation())) != nullptr)
    return;
  proto::ControlMessage message;
  *message.mutable_tunnel_commands()->add_new_frontends() = status.frontend();
  for (const proto::Id128& id : status.silent_owners()) {
    const OwnerId owner = to_owner_id(id);
    if (!state.is_owner_active(owner)) continue;
    context.transport.send_message(get_incarnation(*state.nodes.find_record(owner)), message);
  }
}

}  // namespace ipsecgw
