#include "shared/rpc/message_permissions.h"

namespace ipsecgw {

bool is_message_permitted(Role sender_role, proto::ControlMessage::BodyCase kind) {
  using Message = proto::ControlMessage;
  switch (kind) {
    case Message::kNodeStatus:
    case Message::kNodeLoad:
    case Message::kNodeDemand:
    case Message::kRouteTableRequest:
    case Message::kSealResponse:
    case Message::kTunnelStatuses:
      return sender_role == Role::node;
    case Message::kFrontendStatus:
    case Message::kPathCheckResponse:
    case Message::kSiblingMessage:
    case Message::kSteerAcknowledgement:
    case Message::kSteeringSubscription:
      return sender_role == Role::frontend;
    case Message::kTrafficResponse:
      return sender_role != Role::frontend;
    case Message::kEdgeReport:
      return sender_role != Role::controller;
    case Message::kIkeDatagram:
      return sender_role != Role::node;
    case Message::kHostPackets:
    case Message::kRelayedMessage:  // The relay checks the message inside.
      return true;
    default:
      return sender_role == Role::controller;
  }
}

}  // namespace ipsecgw
