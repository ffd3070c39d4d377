#include "data_plane/node/packet_path/path_mtu_table.h"

#include "shared/packet/icmp_error.h"
#include "shared/packet/offload.h"
#include "shared/packet/path_mtu_report.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_report_count = 16'384;

}  // namespace

void PathMtuTable::advance_time(TimePoint current_time) {
  current_time_ = current_time;
  while (!expiry_queue_.empty() && expiry_queue_.front().first <= current_time) {
    remove_oldest_report();
  }
}

void PathMtuTable::add_reports(ByteSpan payload) {
  while (const std::optional<PathMtuReport> report = read_path_mtu_report(payload)) {
    add_report(*report);
  }
}

void PathMtuTable::add_report(const PathMtuReport& report) {
  const Key key{report.peer, report.outbound_spi};
  Entry& entry = entries_[key];
  if (report.mtu > entry.mtu) return;  // Only its expiry raises a path MTU (RFC 1191).
  entry = {report.mtu, current_time_ + path_mtu_report_lifetime};
  expiry_queue_.emplace_back(entry.expiry_time, key);
  ++version_;
  if (expiry_queue_.size() > max_report_count) remove_oldest_report();
}

std::size_t PathMtuTable::get_tcp_mtu(HostedTunnel& tunnel, const InstalledSa& sa,
                                      const IpAddress& host) const {
  tunnel.peer.record_tcp_syn();
  const std::size_t mtu = std::min(get_outbound_mtu(tunnel, sa), get_inbound_mtu(tunnel, host));
  // Any other value states what the path carries.
  const std::uint16_t limit = tunnel.settings.mtus.outbound;
  if (limit != default_tunnel_mtu && limit != TunnelMtus::unlimited) return mtu;
  // A connection keeps its MSS, and would stall for good if the probes then found a smaller path.
  constexpr std::size_t unprobed_path_mtu = 1280;
  const bool is_probed =
      tunnel.mtu_probe.has_result && tunnel.mtu_probe.device_address == sa.get_ike_peer().address;
  const std::size_t path_mtu = is_probed ? ethernet_mtu : unprobed_path_mtu;
  return std::min({mtu, segmented_packet_size, get_inner_mtu(sa, path_mtu)});
}

std::size_t PathMtuTable::get_inner_mtu(const InstalledSa& sa, std::size_t path_mtu) {
  const Endpoint& peer = sa.get_peer();
  const std::size_t max_esp_size = path_mtu - get_ip_header_size(peer.address.get_family()) -
                                   (peer.port == raw_esp_port ? 0 : udp_header_size);
  return sa.get_max_inner_size(max_esp_size);
}

std::size_t PathMtuTable::get_inbound_mtu(const HostedTunnel& tunnel, const IpAddress& host) const {
  const HostedTunnelSettings& settings = tunnel.settings;
  const NextHop* next_hop =
      settings.is_transit(host) ? nullptr : settings.routes.find_next_hop(host);
  if (next_hop == nullptr) return settings.mtus.inbound;
  return get_inbound_mtu(tunnel, *next_hop);
}

void PathMtuTable::refresh_tunnel(HostedTunnel& tunnel) const {
  CachedPathMtu& cached = tunnel.path_mtu;
  cached.table_version = version_;
  if (cached.expiry_time <= current_time_) cached.reported_value = 0;
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    const auto position =
        entries_.find(Key{child.sa->get_peer().address, child.sa->get_outbound_spi()});
    if (position == entries_.end()) continue;
    const auto [mtu, expiry_time] = position->second;
    if (cached.reported_value == 0 || mtu <= cached.reported_value) {
      cached.reported_value = mtu;
      cached.expiry_time = expiry_time;
    }
  }
}

void PathMtuTable::remove_oldest_report() {
  const auto& [expiry_time, key] = expiry_queue_.front();
  const auto position = entries_.find(key);
  if (position != entries_.end() && position->second.expiry_time == expiry_time) {
    entries_.erase(position);
  }
  expiry_queue_.pop_front();
  ++version_;
}

}  // namespace ipsecgw
