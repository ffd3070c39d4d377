#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/mtu_limits.h"
#include "shared/packet/path_mtu_report.h"

namespace ipsecgw {

// One worker's limits on inner packets: the tunnel's own, the configured one of the underlay, and
// those of the paths to peers, which front ends report or the PathMtuProber finds.
class PathMtuTable {
 public:
  explicit PathMtuTable(std::size_t underlay_mtu) : underlay_mtu_(underlay_mtu) {}

  // Removes the reports that have expired.
  void advance_time(TimePoint current_time);
  // payload is that of a front end's probe response.
  void add_reports(ByteSpan payload);
  // Changes with the reports.
  [[nodiscard]] std::uint32_t get_version() const { return version_; }

  // Returns the size of the largest inner packet that tunnel sends whole on sa.
  [[nodiscard]] std::size_t get_outbound_mtu(HostedTunnel& tunnel, const InstalledSa& sa) const {
    if (tunnel.path_mtu.table_version != version_) [[unlikely]]
      refresh_tunnel(tunnel);
    const std::uint16_t path_mtu = tunnel.path_mtu.get_value();
    if (path_mtu == 0) [[likely]]
      return tunnel.settings.mtus.outbound;
    return std::min<std::size_t>(tunnel.settings.mtus.outbound, get_inner_mtu(sa, path_mtu));
  }
  // The same for packets from tunnel to host, which is in its network.
  [[nodiscard]] std::size_t get_inbound_mtu(const HostedTunnel& tunnel,
                                            const IpAddress& host) const;
  [[nodiscard]] std::size_t get_inbound_mtu(const HostedTunnel& tunnel,
                                            const NextHop& next_hop) const {
    return std::min<std::size_t>(tunnel.settings.mtus.inbound, get_vtep_mtu(next_hop));
  }
  // If false, get_inbound_mtu() is at least packet_size for every host. It needs no route lookup.
  [[nodiscard]] bool may_exceed_inbound_mtu(const HostedTunnel& tunnel,
                                            std::size_t packet_size) const {
    return packet_size > tunnel.settings.mtus.inbound ||
           packet_size + get_vxlan_overhead(AddressFamily::ipv6) > underlay_mtu_;
  }
  // Returns the packet size to which the MSS is clamped, in both directions.
  [[nodiscard]] std::size_t get_tcp_mtu(HostedTunnel& tunnel, const InstalledSa& sa,
                                        const IpAddress& host) const;
  // Returns the size of the largest inner packet that the underlay carries to next_hop.
  [[nodiscard]] std::size_t get_vtep_mtu(const NextHop& next_hop) const {
    return underlay_mtu_ - get_vxlan_overhead(next_hop.vtep.address.get_family());
  }

 private:
  using Key = std::pair<IpAddress, Spi>;

  struct Entry {
    std::uint16_t mtu = UINT16_MAX;
    TimePoint expiry_time;
  };

  [[nodiscard]] static std::size_t get_inner_mtu(const InstalledSa& sa, std::size_t path_mtu);
  void add_report(const PathMtuReport& report);
  void refresh_tunnel(HostedTunnel& tunnel) const;
  void remove_oldest_report();

  std::size_t underlay_mtu_;
  absl::flat_hash_map<Key, Entry> entries_;
  std::deque<std::pair<TimePoint, Key>> expiry_queue_;
  std::uint32_t version_ = 0;
  TimePoint current_time_;
};

}  // namespace ipsecgw
