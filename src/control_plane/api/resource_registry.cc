// The list of resource types.
#include "control_plane/api/network_resource.h"
#include "control_plane/api/remote_access_resources.h"
#include "control_plane/api/tenant_resource.h"
#include "control_plane/api/token_resource.h"
#include "control_plane/api/tunnel_resource.h"

namespace ipsecgw {

const std::vector<ResourceType>& get_resource_types() {
  static const std::vector<ResourceType> types{
      make_tenant_type(), make_network_type(), make_tunnel_type(),       make_endpoint_type(),
      make_user_type(),   make_session_type(), make_tenant_token_type(), make_operator_token_type(),
  };
  return types;
}

}  // namespace ipsecgw
