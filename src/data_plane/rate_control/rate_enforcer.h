// Decides, before any cryptography, which packets a worker processes (docs/rate-enforcement.md).
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "data_plane/packet_io/link/link_member_id.h"
#include "data_plane/rate_control/tunnel_meters.h"
#include "shared/common/error.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

using TunnelClass = std::pair<TunnelIndex, proto::TrafficClass>;

struct MeteredPacket {
  proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_OUTBOUND;
  bool is_expedited = false;
  std::size_t size = 0;
};

// Without overload it drops only traffic above a peak rate. Sans-I/O and not thread-safe.
//
// Buckets run on the time at which packets reached the socket, so a stall of the thread does not
// turn conforming traffic into a burst.
class RateEnforcer {
 public:
  // The packets are taken to have arrived evenly between the batch's oldest and newest datagram.
  void start_batch(std::size_t packet_count, Duration oldest_delay, Duration newest_delay,
                   TimePoint current_time);

  // Returns the arrival time of the batch's next packet.
  [[nodiscard]] TimePoint take_arrival_time() { return batch_time_ += arrival_interval_; }

  // While is_overloaded(), call it before admit_packet() with the front ends that relay the packet,
  // or zero. Dropping a packet that passes no congested thread would relieve none.
  void set_packet_path(ClassMeters& meters, LinkMemberId ingress, LinkMemberId egress) const;

  // Charges no bucket. Once an admitted packet is processed, call one of the charge methods.
  [[nodiscard, gnu::always_inline]] Expected<void, DropReason> admit_packet(
      TunnelMeters& meters, MeteredPacket packet, TimePoint arrival_time) {
    arrival_time_ = arrival_time;
    work_ += meters.cost.get_cost(packet.size);
    if (is_overloaded()) [[unlikely]]
      return admit_under_overload(meters, packet);
    // Only its decryption shows for certain whether ESP is expedited.
    packet.is_expedited |= packet.traffic_class != proto::TRAFFIC_CLASS_OUTBOUND;
    return check_peak_rates(meters, packet);
  }
  // Continues with a packet after which others have been admitted.
  void resume_packet(TimePoint arrival_time) { arrival_time_ = arrival_time; }
  // Admitted ESP must pass this check again as plaintext.
  [[nodiscard, gnu::always_inline]] Expected<void, DropReason> check_peak_rates(
      TunnelMeters& meters, MeteredPacket packet) const {
    const auto [traffic_class, is_expedited, size] = packet;
    const DirectionMeters& direction = meters.get_direction(traffic_class);
    // The commitment is tested last, because that result is the least predictable.
    const bool has_peak_credit = direction.peak.has_credit(arrival_time_, is_expedited);
    if (has_peak_credit && !meters.tenant->has_share) [[likely]]
      return {};
    if (direction.is_committed(arrival_time_, is_expedited)) return {};
    if (has_peak_credit) {
      ExcessMeters& excess = meters.get_excess(traffic_class);
      const TokenBucket& bucket =
          excess.update_fair_bucket(meters.tenant->get_share(traffic_class));
      if (bucket.has_credit(arrival_time_, is_expedited)) return {};
      excess.count.capped_byte_count += size;
    }
    return make_unexpected(DropReason::above_peak_rate);
  }

  // A packet that has waited is charged as of its arrival_time, so a backlog is not a burst.
  [[gnu::always_inline]] void charge_packet(TunnelMeters& meters, MeteredPacket inner_packet,
                                            TimePoint arrival_time) {
    const auto [traffic_class, is_expedited, size] = inner_packet;
    DirectionMeters& direction = meters.get_direction(traffic_class);
    const double work = meters.cost.get_cost(size);
    forwarded_work_ += work;
    if (direction.is_committed(arrival_time, is_expedited)) {
      return direction.charge_committed_packet(arrival_time, size);
    }
    direction.offered.add_packet(size);
    direction.peak.charge_tokens(arrival_time, size);
    if (meters.tenant->has_share && charge_share(meters, inner_packet, arrival_time)) return;
    if (!is_overloaded() || !meters.classes[traffic_class].is_path_uncongested) {
      fair_share_.charge_work(meters.tenant->usage, work, arrival_time);
    }
  }

  // For ESP that anyone could have sent: forged, replayed or with an unknown SPI.
  void charge_failure(TunnelMeters& meters, proto::TrafficClass traffic_class,
                      std::size_t size) const {
    meters.classes[traffic_class].failure_budget.charge_packet(arrival_time_, size);
  }

  // Returns those whose ClassMeters::has_drops became set since the last call.
  [[nodiscard]] std::vector<TunnelClass> take_newly_shed_classes() {
    return std::exchange(newly_shed_classes_, {});
  }

  // A front end that carries this worker's packets is congested.
  void handle_frontend_congestion(LinkMemberId frontend);
  void finish_iteration(TimePoint current_time);

  [[nodiscard]] bool is_overloaded() const { return fair_share_.is_limited(); }

 private:
  // Returns whether the packet is within the tenant's share of its commitment.
  [[nodiscard]] static bool charge_share(TunnelMeters& meters, MeteredPacket inner_packet,
                                         TimePoint arrival_time);
  [[nodiscard]] Expected<void, DropReason> admit_under_overload(TunnelMeters& meters,
                                                                MeteredPacket packet);

  TimePoint batch_time_;    // The latest result of take_arrival_time().
  TimePoint arrival_time_;  // Of the packet that was admitted or resumed last.
  Duration arrival_interval_{};
  FairShare fair_share_;
  // Both since the last iteration.
  Duration queue_delay_{};
  double work_ = 0;

  CongestionDetector detector_;
  double forwarded_work_ = 0;  // In the current interval of detector_.
  bool is_frontend_congested_ = false;
  // The values are the times until which each counts as congested.
  std::map<LinkMemberId, TimePoint> congested_frontends_;
  TimePoint local_congestion_end_time_;
  TimePoint overload_end_time_;
  std::vector<TunnelClass> newly_shed_classes_;
};

}  // namespace ipsecgw
