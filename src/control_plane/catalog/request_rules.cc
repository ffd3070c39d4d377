#include "control_plane/catalog/request_rules.h"

#include "control_plane/catalog/catalog.h"
#include "control_plane/catalog/field_update.h"
#include "control_plane/catalog/record_rules.h"

namespace ipsecgw {
namespace {

Expected<void> check_update(const proto::TenantRecord& current,
                            const proto::UpdateTenantRequest& update) {
  ASSIGN_OR_RETURN(auto tenant, replace_fields(current, update.tenant(), update.paths()));
  preserve_packet_size(current.committed_rate(), update.tenant().committed_rate(),
                       *tenant.mutable_committed_rate());
  return check_tenant_fields(tenant);
}

Expected<void> check_update(const proto::TunnelRecord& current,
                            const proto::UpdateTunnelRequest& update) {
  return replace_fields(current, update.tunnel(), update.paths()).and_then(check_tunnel_fields);
}

Expected<void> check_update(const proto::RemoteEndpointRecord& current,
                            const proto::UpdateEndpointRequest& update) {
  ASSIGN_OR_RETURN(const auto endpoint, replace_fields(current, update.endpoint(), update.paths()));
  RETURN_IF_ERROR(check_radius_fields(endpoint));
  return check_tunnel_fields(endpoint.tunnel_template());
}

}  // namespace

Expected<void> check_request_fields(const proto::AdminRequest& change,
                                    const google::protobuf::Message* current_record,
                                    PeerAddressFilter& peer_address_filter) {
  switch (change.change_case()) {
    case proto::AdminRequest::kConditional:
      return check_request_fields(change.conditional().request(), current_record,
                                  peer_address_filter);
    case proto::AdminRequest::kCreateTenant:
      return check_tenant_fields(change.create_tenant());
    case proto::AdminRequest::kUpdateTenant:
      return check_update(static_cast<const proto::TenantRecord&>(*current_record),
                          change.update_tenant());
    case proto::AdminRequest::kCreateTunnel:
      RETURN_IF_ERROR(check_tunnel_fields(change.create_tunnel().tunnel()));
      return peer_address_filter.check_tunnel(change.create_tunnel().tunnel());
    case proto::AdminRequest::kUpdateTunnel:
      RETURN_IF_ERROR(check_update(static_cast<const proto::TunnelRecord&>(*current_record),
                                   change.update_tunnel()));
      return peer_address_filter.check_tunnel(change.update_tunnel().tunnel());
    case proto::AdminRequest::kCreateEndpoint:
      RETURN_IF_ERROR(check_radius_fields(change.create_endpoint()));
      return check_tunnel_fields(change.create_endpoint().tunnel_template());
    case proto::AdminRequest::kUpdateEndpoint:
      return check_update(static_cast<const proto::RemoteEndpointRecord&>(*current_record),
                          change.update_endpoint());
    default:
      return {};
  }
}

}  // namespace ipsecgw
