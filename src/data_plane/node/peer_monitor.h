#pragma once

#include <utility>

#include "data_plane/node/hosted_tunnel_settings.h"
#include "shared/common/time.h"

namespace ipsecgw {

// How often each tunnel is examined for a condition that its shard must act on.
inline constexpr Duration status_scan_interval = 1s;
// A liveness check costs two commits, and a one-way tunnel causes one per this interval.
inline constexpr Duration peer_silence_timeout = 30s;
// The same for a tunnel whose routes another tunnel can take.
inline constexpr Duration redundant_peer_silence_timeout = 2s;

// Whether one tunnel's peer has fallen silent. Time is counted in status scans.
class PeerMonitor {
 public:
  // is_large: some path is too small for it.
  void record_sent_packet(bool is_large) {
    has_sent_ = true;
    has_large_packets_ |= is_large;
  }
  // The large packets that follow it may be the device's, which a small path drops unseen.
  void record_tcp_syn() { has_large_packets_ = true; }
  // Returns whether there was a large packet or a TCP SYN since the previous call.
  [[nodiscard]] bool take_large_packet_flag() { return std::exchange(has_large_packets_, false); }

  // Since the last scan.
  [[nodiscard]] bool has_sent() const { return has_sent_; }

  // Returns true once per dpd_delay without a received packet, and once per silence timeout after a
  // sent packet that no received one follows.
  [[nodiscard]] bool finish_scan(const HostedTunnelSettings& settings, bool has_sa,
                                 bool has_received);

 private:
  bool has_sent_ = false;
  bool has_large_packets_ = false;
  int silent_scan_count_ = 0;      // Since the last received packet.
  int unanswered_scan_count_ = 0;  // Since the first sent packet after that.
};

}  // namespace ipsecgw
