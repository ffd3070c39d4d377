#include "data_plane/node/tunnel_table.h"

#include "proto/transfer.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/icmp_error.h"

namespace ipsecgw {

bool TunnelTable::visit_next_tunnels(TunnelIndex& cursor,
                                     absl::FunctionRef<void(HostedTunnel&)> visit_tunnel) {
  constexpr int max_tunnels_per_step = 256;
  auto position = tunnels_.upper_bound(cursor);
  for (int count = 0; position != tunnels_.end(); ++position, ++count) {
    if (count == max_tunnels_per_step) return false;
    cursor = position->first;
    visit_tunnel(position->second);
  }
  cursor = 0;
  return true;
}

Ownership& TunnelTable::get_ownership(TunnelIndex index) {
  HostedTunnel* tunnel = find_tunnel(index);
  return tunnel != nullptr ? tunnel->ownership : fences_[index];
}

HostedTunnel& TunnelTable::create_tunnel(TunnelIndex index, const proto::TunnelSpec& spec) {
  HostedTunnel tunnel{.egress = {frontends_.monitor_group(spec.network().frontend_group()), index},
                      .ownership = std::move(fences_[index]),
                      .meters = {.index = index},
                      .index = index,
                      .uid = spec.tunnel_uid()};
  fences_.erase(index);
  const auto [position, is_new] = tunnels_.emplace(index, std::move(tunnel));
  IPSECGW_CHECK(is_new, "tunnel_index={} is already held", index);
  lookup_table_[index] = &position->second;
  return position->second;
}

void TunnelTable::erase_tunnel(HostedTunnel& tunnel) {
  const TunnelIndex index = tunnel.index;
  collect_traffic(tunnel, /*is_departure=*/true);
  remove_children(tunnel);
  fences_[index] = std::move(tunnel.ownership);
  lookup_table_.erase(index);
  tunnels_.erase(index);
}

void TunnelTable::collect_traffic(HostedTunnel& tunnel, bool is_departure) {
  if (tunnel.inbound_count.packets == 0 && tunnel.outbound_count.packets == 0 &&
      tunnel.drop_counts.entries.empty()) {
    return;
  }
  traffic_.increments.push_back({tunnel.index, tunnel.uid, std::exchange(tunnel.inbound_count, {}),
                                 std::exchange(tunnel.outbound_count, {}),
                                 std::exchange(tunnel.drop_counts, {})});
  traffic_.has_departure |= is_departure;
}

void TunnelTable::apply_spec(HostedTunnel& tunnel, const proto::TunnelSpec& spec,
                             const SharedRoutes& routes) {
  if (spec.revision() <= tunnel.spec_revision) return;
  tunnel.spec_revision = spec.revision();
  const proto::NetworkRecord& network = spec.network();
  tunnel.egress = {frontends_.monitor_group(network.frontend_group()), tunnel.index};
  tunnel.vni = network.vni();
  tunnel.gateway_mac = to_mac_address(network.gateway_mac());
  tunnel.mtu.configured_mtu = spec.mtu() == 0
                                  ? TunnelMtu::unlimited
                                  : static_cast<std::uint16_t>(std::clamp<std::size_t>(
                                        spec.mtu(), min_ipv4_mtu, TunnelMtu::unlimited));
  tunnel.routes = TenantRoutes(network, routes);
  tunnel.meters.set_rates(get_commitment(spec), static_cast<double>(spec.peak_bits_per_second()));
  tunnel.has_route_priority = spec.has_route_priority();
  tunnel.dpd_delay_seconds = spec.dpd_delay_seconds();
  tunnel.child_lifetime_bytes = spec.child_lifetime_bytes();
  tunnel.meters.tenant = tenants_.get_tenant(network.tenant());
}

bool TunnelTable::apply_sa_set(HostedTunnel& tunnel, const proto::SaSet& sa_set) {
  if (sa_set.version() <= tunnel.sa_set_version) return false;
  tunnel.sa_set_version = sa_set.version();
  tunnel.pending_inbound_spis.assign(sa_set.pending_inbound_spis().begin(),
                                     sa_set.pending_inbound_spis().end());
  tunnel.keepalive.separate_ike_peer = to_endpoint(sa_set.separate_ike_peer());
  tunnel.keepalive.is_ike_on_nat_t_port = sa_set.is_ike_on_nat_t_port();

  decltype(tunnel.children) children;
  for (const proto::ChildSa& child_sa : sa_set.child_sas()) {
    tunnel.cipher = child_sa.parameters().cipher();
    const auto installed = std::ranges::find_if(tunnel.children, [&](const auto& child) {
      return child.sa != nullptr && child.sa->get_id() == child_sa.parameters().sa_id();
    });
    if (installed == tunnel.children.end()) {
      children.push_back(
          {child_sa.parameters().inbound_spi(), sa_pool_.create_object<InstalledSa>(child_sa)});
    } else {
      installed->sa->update_settings(child_sa, ledger_);
      children.push_back(std::move(*installed));
    }
  }
  std::ranges::reverse(children);
  remove_children(tunnel);
  tunnel.children = std::move(children);
  tunnel.meters.cost = measured_capacity_.get_packet_cost(tunnel.cipher);
  return true;
}

void TunnelTable::remove_children(HostedTunnel& tunnel) {
  // Deleting an entry now could remove a mark from the round that held packets wait for, and they
  // would then be delivered although no witness has the mark.
  for (const HostedTunnel::Child& child : tunnel.children) {
    if (child.sa == nullptr) continue;
    pending_deletions_.push_back(
        {ledger_.get_required_round(), child.sa->get_id(), tunnel.ownership.get_acquired_epoch()});
  }
  tunnel.children.clear();
}

void TunnelTable::delete_ledger_entries() {
  while (!pending_deletions_.empty() &&
         pending_deletions_.front().round <= ledger_.get_committed_round()) {
    ledger_.delete_entry(pending_deletions_.front().sa_id, pending_deletions_.front().epoch);
    pending_deletions_.pop_front();
  }
}

}  // namespace ipsecgw
