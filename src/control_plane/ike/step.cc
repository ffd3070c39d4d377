#include "control_plane/ike/step.h"

namespace ipsecgw::ike {

std::string_view to_string(EventKind kind) {
  switch (kind) {
    case EventKind::ike_sa_established:
      return "ike_sa_established";
    case EventKind::ike_sa_rekeyed:
      return "ike_sa_rekeyed";
    case EventKind::ike_sa_deleted:
      return "ike_sa_deleted";
    case EventKind::child_created:
      return "child_created";
    case EventKind::child_rekeyed:
      return "child_rekeyed";
    case EventKind::child_deleted:
      return "child_deleted";
    case EventKind::peer_endpoint_changed:
      return "peer_endpoint_changed";
    case EventKind::authentication_failed:
      return "authentication_failed";
    case EventKind::authentication_expired:
      return "authentication_expired";
    case EventKind::negotiation_failed:
      return "negotiation_failed";
    case EventKind::rekey_postponed:
      return "rekey_postponed";
    case EventKind::peer_unresponsive:
      return "peer_unresponsive";
    case EventKind::message_dropped:
      return "message_dropped";
  }
  return "unknown";
}

}  // namespace ipsecgw::ike
