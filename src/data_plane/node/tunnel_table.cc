#include "data_plane/node/tunnel_table.h"

#include <bit>

#include "proto/transfer.pb.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/prefix_list.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

std::vector<IpPrefix> read_outermost_prefixes(const PrefixMessages& messages) {
  std::vector<IpPrefix> prefixes;
  std::ranges::transform(messages, std::back_inserter(prefixes), to_ip_prefix);
  return list_outermost_prefixes(std::move(prefixes));
}

HostedTunnelSettings make_settings(const proto::TunnelSpec& spec, const SharedRoutes& routes) {
  return {.network_uid = spec.network().uid(),
          .vni = spec.network().vni(),
          .gateway_mac = to_mac_address(spec.network().gateway_mac()),
          .mtus = TunnelMtus::from_setting(spec.mtu()),
          .allows_transit = spec.network().allows_transit(),
          .has_inside_addresses = !spec.inside_addresses().empty(),
          .has_selectors = !spec.network().selectors().empty(),
          .has_bgp = spec.has_bgp(),
          .service_address = spec.network().service_address().empty()
                                 ? std::nullopt
                                 : std::optional(to_ip_address(spec.network().service_address())),
          .routes = TenantRoutes(spec.network(), routes),
          .selectors = read_outermost_prefixes(spec.network().selectors()),
          .tunnel_prefixes = read_outermost_prefixes(spec.tunnel_prefixes()),
          .address_pools = read_outermost_prefixes(spec.address_pools()),
          .revision = spec.revision(),
          .has_route_priority = spec.has_route_priority(),
          .dpd_delay_seconds = spec.dpd_delay_seconds(),
          .child_lifetime_bytes = spec.child_lifetime_bytes()};
}

}  // namespace

bool TunnelTable::visit_next_tunnels(TunnelIndex& cursor,
                                     absl::FunctionRef<void(HostedTunnel&)> visit_tunnel) {
  return sample_next_tunnels(cursor, [&](HostedTunnel& tunnel) {
    outdate_records(tunnel.index);
    visit_tunnel(tunnel);
  });
}

bool TunnelTable::sample_next_tunnels(TunnelIndex& cursor,
                                      absl::FunctionRef<void(HostedTunnel&)> sample_tunnel) {
  constexpr int max_tunnels_per_step = 256;
  auto position = tunnels_.upper_bound(cursor);
  for (int count = 0; position != tunnels_.end(); ++position, ++count) {
    if (count == max_tunnels_per_step) return false;
    cursor = position->first;
    sample_tunnel(*position->second);
  }
  cursor = 0;
  return true;
}

InstalledSa* TunnelTable::cache_sa(TunnelIndex index) {
  HostedTunnel* tunnel = look_up_tunnel(index);
  if (tunnel == nullptr || tunnel->sas.is_empty()) return nullptr;
  for (const auto& [spi, sa] : tunnel->sas.get_children()) {
    sa->inbound_record.tunnel = sa->outbound_record.tunnel = tunnel;
    sa->inbound_record.generation = sa->outbound_record.generation = 0;
  }
  if (index >= cached_sas_.size()) cached_sas_.resize(std::bit_ceil(index + 1));
  return cached_sas_[index] = tunnel->sas.get_children().front().sa.get();
}

Ownership& TunnelTable::get_ownership(TunnelIndex index) {
  HostedTunnel* tunnel = find_tunnel(index);
  return tunnel != nullptr ? tunnel->ownership : fences_[index];
}

HostedTunnel& TunnelTable::create_tunnel(TunnelIndex index, const proto::TunnelSpec& spec) {
  HostedTunnel tunnel{.index = index,
                      .egress = {frontends_.monitor_group(spec.network().frontend_group()), index},
                      .ownership = fences_[index],
                      .meters = {.index = index},
                      .uid = spec.tunnel_uid()};
  fences_.erase(index);
  const auto [position, is_new] =
      tunnels_.emplace(index, tunnel_pool_.create_object<HostedTunnel>(std::move(tunnel)));
  IPSECGW_CHECK(is_new, "tunnel_index={} is already held", index);
  lookup_table_[index] = position->second.get();
  return *position->second;
}

void TunnelTable::erase_tunnel(HostedTunnel& tunnel) {
  const TunnelIndex index = tunnel.index;
  collect_traffic(tunnel, /*is_departure=*/true);
  tunnel.meters.take_samples();  // Its last traffic counts toward its tenant's peak rate.
  end_tenure(tunnel);
  discard_records(tunnel);
  fences_[index] = tunnel.ownership;
  lookup_table_.erase(index);
  outdate_records(index);
  tunnels_.erase(index);
}

void TunnelTable::collect_traffic(HostedTunnel& tunnel, bool is_departure) {
  // Also without new counts, because earlier ones may still be unstored.
  traffic_.has_departure |= is_departure;
  auto [inbound, outbound, drops] = std::exchange(tunnel.traffic, {});
  if (inbound.packets == 0 && outbound.packets == 0 && drops.entries.empty()) return;
  traffic_.increments.push_back({tunnel.index, tunnel.uid, inbound, outbound, std::move(drops)});
}

TrafficBatch TunnelTable::take_all_traffic() {
  for (const auto& [index, tunnel] : tunnels_) collect_traffic(*tunnel, /*is_departure=*/false);
  return take_traffic();
}

void TunnelTable::apply_spec(HostedTunnel& tunnel, const proto::TunnelSpec& spec,
                             const SharedRoutes& routes, TimePoint current_time) {
  if (spec.revision() <= tunnel.settings.revision) return;
  const proto::NetworkRecord& network = spec.network();
  tunnel.egress = {frontends_.monitor_group(network.frontend_group()), tunnel.index};
  tunnel.settings = make_settings(spec, routes);
  tunnel.inside_addresses = list_inside_addresses(spec);
  tunnel.meters.set_rates(get_commitment(spec), static_cast<double>(spec.peak_bits_per_second()),
                          current_time);
  tunnel.meters.set_tenant(tenants_.get_tenant(network.tenant()));
}

void TunnelTable::apply_sa_set(HostedTunnel& tunnel, const proto::SaSet& sa_set) {
  const auto removed_children = tunnel.sas.replace_sas(sa_set, sa_pool_, ledger_);
  TunnelTenures& tenures = tunnel.tenures;
  // Once the tenure has a lineage, no SA is installed without this decision. The deletions follow,
  // because an SA may be older than one that it replaces.
  for (const auto& [spi, sa] : tunnel.sas.get_children()) {
    if (tenures.get_lineage() == 0 || sa->is_registered() || sa->is_lost()) continue;
    if (tenures.can_start_sa(sa->get_origin())) {
      sa->register_counters(tenures.get_id(), tunnel.ownership.get_acquired_epoch(), ledger_);
    } else {
      sa->mark_lost();
    }
  }
  for (const auto& [spi, sa] : removed_children) {
    if (!sa->is_registered()) continue;
    tenures.record_deletion(sa->get_origin().serial_number, ledger_);
    schedule_deletion({tenures.get_id(), sa->get_id()});
  }
  tunnel.bgp_responder.set_position(sa_set.bgp_position());
  tunnel.learned_prefixes.clear();
  for (const IpPrefix& prefix : unpack_prefixes(sa_set.learned_prefixes())) {
    tunnel.learned_prefixes.insert_prefix(prefix, {});
  }
  tunnel.keepalive.separate_ike_peer = to_endpoint(sa_set.separate_ike_peer());
  tunnel.keepalive.is_ike_on_nat_t_port = sa_set.is_ike_on_nat_t_port();
  tunnel.meters.cost = measured_capacity_.get_packet_cost(tunnel.sas.get_cipher());
}

void TunnelTable::end_tenure(HostedTunnel& tunnel) {
  if (tunnel.tenures.get_id() == 0) return;
  std::map<SaId, TenureRecord::Sa> sas;
  for (const auto& [spi, sa] : tunnel.sas.get_children()) {
    if (sa->is_registered())
      sas[sa->get_id()] = {sa->get_origin().serial_number, sa->get_counters()};
    sa->reset_counters();
  }
  tunnel.tenures.end_tenure(std::move(sas));
  tunnel.collector.reset();
  tunnel.is_activation_committed = false;
}

void TunnelTable::discard_records(HostedTunnel& tunnel) {
  for (const LedgerKey& key : tunnel.tenures.discard_records(ledger_)) schedule_deletion(key);
}

// Deleting the entry now could remove a mark from the round that held packets wait for, and they
// would then be delivered although no witness has the mark. The deletion watermark commits first
// too.
void TunnelTable::schedule_deletion(const LedgerKey& key) {
  pending_deletions_.push_back({ledger_.get_required_round(), key});
}

void TunnelTable::delete_ledger_entries() {
  while (!pending_deletions_.empty() &&
         pending_deletions_.front().round <= ledger_.get_committed_round()) {
    ledger_.delete_entry(pending_deletions_.front().key);
    pending_deletions_.pop_front();
  }
}

}  // namespace ipsecgw
