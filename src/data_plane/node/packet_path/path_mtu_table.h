#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "data_plane/node/hosted_tunnel.h"

namespace ipsecgw {

// The path MTUs that front ends have reported to one worker, and the limits on inner packets that
// follow from them.
class PathMtuTable {
 public:
  // Removes the reports that have expired.
  void advance_time(TimePoint current_time);
  // payload is that of a front end's probe response.
  void add_reports(ByteSpan payload);

  // Returns the size of the largest inner packet that tunnel sends whole on sa.
  [[nodiscard]] std::size_t get_outbound_mtu(HostedTunnel& tunnel, const InstalledSa& sa) const {
    if (tunnel.path_mtu.table_version != version_) [[unlikely]]
      refresh_tunnel(tunnel);
    if (tunnel.path_mtu.value == 0) [[likely]]
      return tunnel.settings.mtu;
    return std::min<std::size_t>(tunnel.settings.mtu, get_inner_mtu(sa, tunnel.path_mtu.value));
  }
  // Returns the packet size to which the MSS is clamped, in both directions.
  [[nodiscard]] std::size_t get_tcp_mtu(HostedTunnel& tunnel, const InstalledSa& sa) const;

 private:
  using Key = std::pair<IpAddress, Spi>;

  struct Entry {
    std::uint16_t mtu = UINT16_MAX;
    TimePoint expiry_time;
  };

  [[nodiscard]] static std::size_t get_inner_mtu(const InstalledSa& sa, std::size_t path_mtu);
  void refresh_tunnel(HostedTunnel& tunnel) const;
  void remove_oldest_report();

  absl::flat_hash_map<Key, Entry> entries_;
  std::deque<std::pair<TimePoint, Key>> expiry_queue_;
  std::uint32_t version_ = 0;
  TimePoint current_time_;
};

}  // namespace ipsecgw
