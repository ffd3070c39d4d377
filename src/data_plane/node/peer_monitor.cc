#include "data_plane/node/peer_monitor.h"

namespace ipsecgw {

bool PeerMonitor::finish_scan(const HostedTunnelSettings& settings, bool has_sa,
                              bool has_received) {
  if (std::exchange(has_sent_, false) || unanswered_scan_count_ > 0) ++unanswered_scan_count_;
  const bool has_dpd_delay = settings.dpd_delay_seconds != 0 && has_sa;
  if (has_dpd_delay) ++silent_scan_count_;
  const Duration unanswered_time = unanswered_scan_count_ * status_scan_interval;
  const bool is_silent =
      (has_dpd_delay &&
       silent_scan_count_ * status_scan_interval >= settings.dpd_delay_seconds * 1s) ||
      (!has_dpd_delay && unanswered_time >= peer_silence_timeout) ||
      (settings.has_route_priority && unanswered_time >= redundant_peer_silence_timeout);
  if (is_silent || has_received) silent_scan_count_ = unanswered_scan_count_ = 0;
  return is_silent && !has_received;
}

}  // namespace ipsecgw
