// Tells workers when a front end cannot keep up. It knows no commitments and cannot authenticate a
// packet, so the workers choose what to shed, as they do for their own overload.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/rate_control/congestion_detector.h"

namespace ipsecgw {

// Returns the CPU time that the calling thread has used, divided by the share of a core that it may
// use. No model gives that: a packet's cost varies tenfold with the back end and with GSO and GRO.
using BusyTimeReader = std::function<Duration()>;

class CongestionNotifier {
 public:
  // port must outlive this object.
  CongestionNotifier(LinkPort& port, BusyTimeReader read_busy_time)
      : port_(port), read_busy_time_(std::move(read_busy_time)) {}

  // Takes a batch from any socket.
  void record_batch(std::span<const ReceivedDatagram> datagrams) {
    if (!datagrams.empty()) queue_delay_ = std::max(queue_delay_, datagrams.back().queue_delay);
  }
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  // Notifies each sender among records, once per congested interval.
  void notify_senders(std::span<const ReceivedRecord> records);
  void finish_iteration(TimePoint current_time);

 private:
  LinkPort& port_;
  BusyTimeReader read_busy_time_;
  Duration queue_delay_{};             // Of the slowest socket in this iteration.
  std::optional<Duration> busy_time_;  // After the previous iteration, if that had a backlog.
  CongestionDetector detector_;
  bool is_congested_ = false;
  absl::flat_hash_set<LinkMemberId> notified_workers_;
};

}  // namespace ipsecgw
