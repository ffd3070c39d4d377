// Tells workers when a front end cannot keep up. It knows no commitments and cannot authenticate a
// packet, so the workers choose what to shed, as they do for their own overload.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "capacity/capacity_model.h"
#include "capacity/congestion_detector.h"
#include "packet_io/link/link_port.h"

namespace ipsecgw {

class CongestionNotifier {
 public:
  // port must outlive this object. packet_cost is that of this front end.
  CongestionNotifier(LinkPort& port, const PacketCost& packet_cost)
      : port_(port), packet_cost_(packet_cost) {}

  // Takes a batch from any socket.
  void record_batch(std::span<const ReceivedDatagram> datagrams) {
    if (!datagrams.empty()) queue_delay_ = std::max(queue_delay_, datagrams.back().queue_delay);
  }
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  // Notifies each sender among records, once per congested interval.
  void notify_senders(std::span<const ReceivedRecord> records);
  // edge_datagram_count is the total received and sent at the edge.
  void finish_iteration(std::uint64_t edge_datagram_count, TimePoint current_time);

 private:
  LinkPort& port_;
  PacketCost packet_cost_;
  Duration queue_delay_{};  // Of the slowest socket in this iteration.
  std::uint64_t edge_datagram_count_ = 0;
  CongestionDetector detector_;
  bool is_congested_ = false;
  absl::flat_hash_set<LinkMemberId> notified_workers_;
};

}  // namespace ipsecgw
