#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/path_mtu_report.h"
#include "shared/packet/vxlan_mtu.h"

namespace ipsecgw {

// The path MTUs that front ends and its output have reported to one worker, and the limits on inner
// packets that follow from them.
class PathMtuTable {
 public:
  // Removes the reports that have expired.
  void advance_time(TimePoint current_time);
  // payload is that of a front end's probe response.
  void add_reports(ByteSpan payload);
  void add_report(const PathMtuReport& report);

  // Returns the size of the largest inner packet that tunnel sends whole on sa.
  [[nodiscard]] std::size_t get_outbound_mtu(HostedTunnel& tunnel, const InstalledSa& sa) const {
    if (tunnel.path_mtu.table_version != version_) [[unlikely]]
      refresh_tunnel(tunnel);
    if (tunnel.path_mtu.value == 0) [[likely]]
      return tunnel.settings.mtu;
    return std::min<std::size_t>(tunnel.settings.mtu, get_inner_mtu(sa, tunnel.path_mtu.value));
  }
  // The same for packets from tunnel to host, which is in its network.
  [[nodiscard]] std::size_t get_inbound_mtu(const HostedTunnel& tunnel,
                                            const IpAddress& host) const {
    return has_vtep_reports() ? find_inbound_mtu(tunnel.settings, host) : tunnel.settings.mtu;
  }
  // Returns the packet size to which the MSS is clamped, in both directions.
  [[nodiscard]] std::size_t get_tcp_mtu(HostedTunnel& tunnel, const InstalledSa& sa,
                                        const IpAddress& host) const;
  // Returns the path MTU of outer packets to vtep, or zero if none is reported.
  [[nodiscard]] std::uint16_t get_vtep_mtu(const IpAddress& vtep) const {
    return has_vtep_reports() ? find_vtep_mtu(vtep) : 0;
  }
  // Returns the size of the largest inner packet to vtep. Only an IPv4 VTEP has a limit.
  [[nodiscard]] std::size_t get_vtep_inner_mtu(const IpAddress& vtep) const {
    const std::uint16_t mtu = get_vtep_mtu(vtep);
    return mtu != 0 && vtep.is_ipv4() ? get_vxlan_inner_mtu(mtu) : SIZE_MAX;
  }
  [[nodiscard]] bool has_vtep_reports() const { return current_time_ < vtep_expiry_time_; }

 private:
  using Key = std::pair<IpAddress, Spi>;

  struct Entry {
    std::uint16_t mtu = UINT16_MAX;
    TimePoint expiry_time;
  };

  [[nodiscard]] static std::size_t get_inner_mtu(const InstalledSa& sa, std::size_t path_mtu);
  [[nodiscard]] std::uint16_t find_vtep_mtu(const IpAddress& vtep) const;
  [[nodiscard]] std::size_t find_inbound_mtu(const HostedTunnelSettings& settings,
                                             const IpAddress& host) const;
  void refresh_tunnel(HostedTunnel& tunnel) const;
  void remove_oldest_report();

  absl::flat_hash_map<Key, Entry> entries_;
  std::deque<std::pair<TimePoint, Key>> expiry_queue_;
  std::uint32_t version_ = 0;
  TimePoint current_time_;
  TimePoint vtep_expiry_time_ = TimePoint::min();  // Of the latest report about a VTEP.
};

}  // namespace ipsecgw
