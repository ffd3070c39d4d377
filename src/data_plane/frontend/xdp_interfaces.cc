#include "data_plane/frontend/xdp_interfaces.h"

namespace ipsecgw {
namespace {

Expected<NetworkInterface> select_interface(const std::string& name, const IpAddress& address) {
  if (!name.empty()) return NetworkInterface::read(name);
  return find_interface_name(address).and_then(NetworkInterface::read);
}

Expected<std::shared_ptr<XdpInterface>> attach_filter(const NetworkInterface& interface,
                                                      XdpMode mode) {
  ASSIGN_OR_RETURN(XdpFilter filter, XdpFilter::attach(interface, mode));
  return std::make_shared<XdpInterface>(XdpInterface{interface, std::move(filter)});
}

}  // namespace

Expected<XdpInterfaces> XdpInterfaces::attach(const EdgeConfig& config) {
  const XdpConfig& xdp = *config.xdp;
  ASSIGN_OR_RETURN(const auto peer,
                   select_interface(xdp.peer_interface, config.nat_t_endpoint.address));
  ASSIGN_OR_RETURN(const auto tenant,
                   select_interface(xdp.tenant_interface, config.vxlan_endpoint.address));
  ASSIGN_OR_RETURN(const auto peer_side, attach_filter(peer, xdp.mode));
  if (tenant.index == peer.index) return XdpInterfaces{peer_side, peer_side};
  ASSIGN_OR_RETURN(const auto tenant_side, attach_filter(tenant, xdp.mode));
  return XdpInterfaces{peer_side, tenant_side};
}

}  // namespace ipsecgw
