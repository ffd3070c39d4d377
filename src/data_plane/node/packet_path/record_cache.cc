#include "data_plane/node/packet_path/record_cache.h"

#include "data_plane/node/packet_path/delivery_stage.h"
#include "data_plane/node/packet_path/encryption_stage.h"

namespace ipsecgw {
namespace {

// Whether the selectors of an SA and the routes to VTEPs are the only rules on addresses.
bool has_only_basic_rules(const HostedTunnelSettings& settings) {
  return !settings.has_inside_addresses && !settings.has_selectors && !settings.service_address;
}

}  // namespace

void RecordCache::update_generation() {
  const std::tuple versions{
      tunnels_.get_frontend_version(), context_.path_mtus.get_version(),
      context_.frame_port != nullptr ? context_.frame_port->get_route_version() : 0};
  if (std::exchange(versions_, versions) == versions) return;
  generation_ = std::max(generation_ + 1, 1U);
  vtep_templates_.clear();
}

bool RecordCache::can_use_fast_path(HostedTunnel& tunnel, const InstalledSa& sa) const {
  return !sa.uses_cbc() && sa.is_registered() && tunnel.is_forwarding() &&
         tunnel.egress.select_frontend() && !context_.queues.has_packets(tunnel.index);
}

bool RecordCache::build_inbound_record(InstalledSa& sa) {
  InboundRecord& record = sa.inbound_record;
  HostedTunnel& tunnel = *record.tunnel;
  if (!can_use_fast_path(tunnel, sa)) return false;
  const HostedTunnelSettings& settings = tunnel.settings;
  record.generation = generation_;
  record.network_uid = settings.network_uid;
  record.tenant = tunnel.meters.tenant.get();
  record.sources = {};
  const TenantRoutes::Route* route = settings.routes.get_only_route();
  if (route == nullptr || !has_only_basic_rules(settings) || settings.routes.has_tunnel_routes() ||
      tunnel.sas.has_wide_selectors()) {
    return true;
  }
  // Without tunnel routes, no packet within the route is a transit packet.
  record.sources = sa.get_selectors().find_remote_ipv4_range();
  record.destinations =
      sa.get_selectors().find_local_ipv4_range().intersect_range(route->destinations.to_ipv4());
  record.next_hop = &route->next_hop;
  record.max_inner_size =
      static_cast<std::uint16_t>(context_.path_mtus.get_inbound_mtu(tunnel, route->next_hop));
  write_vxlan_headers(record.vxlan_headers,
                      make_vxlan_headers(tunnel, route->next_hop, AddressFamily::ipv4));
  record.frame_template = get_vtep_template(tunnel, route->next_hop);
  return true;
}

bool RecordCache::build_outbound_record(InstalledSa& sa) {
  OutboundRecord& record = sa.outbound_record;
  HostedTunnel& tunnel = *record.tunnel;
  if (!can_use_fast_path(tunnel, sa) || egress_switches_.is_switching(tunnel)) return false;
  const HostedTunnelSettings& settings = tunnel.settings;
  record.generation = generation_;
  record.network_uid = settings.network_uid;
  record.tenant = tunnel.meters.tenant.get();
  record.vni = settings.vni;
  record.only_vtep.reset();
  if (const auto* route = settings.routes.get_only_route()) {
    record.only_vtep = route->next_hop.vtep.address;
  }
  record.max_inner_size = static_cast<std::uint16_t>(
      std::min(context_.path_mtus.get_outbound_mtu(tunnel, sa), max_worker_packet_size));
  const bool is_only_sa = tunnel.sas.get_children().size() == 1 && sa.is_outbound_enabled();
  record.sources = is_only_sa && has_only_basic_rules(settings)
                       ? sa.get_selectors().find_local_ipv4_range()
                       : Ipv4Range();
  record.destinations = sa.get_selectors().find_remote_ipv4_range();
  // The destination of an unverified peer is selected for each packet.
  record.frame_template =
      sa.has_unverified_peer()
          ? FrameTemplate()
          : context_.output.make_template(make_esp_header(tunnel, sa.get_peer()));
  return true;
}

const FrameTemplate& RecordCache::get_vtep_template(const HostedTunnel& tunnel,
                                                    const NextHop& next_hop) {
  const auto [entry, is_new] =
      vtep_templates_.try_emplace({tunnel.egress.get_egress().group, next_hop.vtep});
  if (is_new) {
    entry->second = context_.output.make_template({.egress = tunnel.egress.get_egress(),
                                                   .destination = next_hop.vtep,
                                                   .source_port = GatewayPort::vxlan});
  }
  return entry->second;
}

}  // namespace ipsecgw
