// IKE datagrams between a controller and the front ends.
#pragma once

#include "control_plane/ike/encoding/datagram.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

[[nodiscard]] ike::Datagram to_ike_datagram(const proto::IkeDatagram& message);
[[nodiscard]] proto::ControlMessage to_control_message(const IncarnationId& frontend,
                                                       const ike::Datagram& datagram);

void send_ike_datagram(Transport& transport, const IncarnationId& frontend,
                       const ike::Datagram& datagram);

}  // namespace ipsecgw
