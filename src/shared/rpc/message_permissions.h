#pragma once

#include "shared/rpc/transport.h"

namespace ipsecgw {

[[nodiscard]] bool is_message_permitted(Role sender_role, proto::ControlMessage::BodyCase kind);

}  // namespace ipsecgw
