#include "control_plane/shard/ike_datagrams.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

ike::Datagram to_ike_datagram(const proto::IkeDatagram& message) {
  return {.path = {.local = to_endpoint(message.gateway()),
                   .remote = to_endpoint(message.peer()),
                   .is_nat_t_port = message.is_nat_t_port()},
          .payload = Bytes(message.payload().begin(), message.payload().end())};
}

proto::ControlMessage to_control_message(const IncarnationId& frontend,
                                         const ike::Datagram& datagram) {
  proto::ControlMessage message;
  proto::IkeDatagram& body = *message.mutable_ike_datagram();
  *body.mutable_frontend() = to_proto(frontend);
  *body.mutable_peer() = to_proto(datagram.path.remote);
  *body.mutable_gateway() = to_proto(datagram.path.local);
  body.set_is_nat_t_port(datagram.path.is_nat_t_port);
  body.set_payload(copy_to_string(datagram.payload));
  return message;
}

void send_ike_datagram(Transport& transport, const IncarnationId& frontend,
                       const ike::Datagram& datagram) {
  transport.send_message(frontend, to_control_message(frontend, datagram));
}

}  // namespace ipsecgw
