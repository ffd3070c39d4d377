#include "data_plane/steering/soft_policers.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/capacity/capacity_model.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

static_assert(int{steering_class_outbound} == proto::TRAFFIC_CLASS_OUTBOUND &&
              int{steering_class_from_peer} == proto::TRAFFIC_CLASS_FROM_PEER &&
              int{steering_class_count} == proto::TrafficClass_ARRAYSIZE);

Expected<void, DropReason> SoftPolicers::apply_feedback(const ReceivedRecord& probe) {
  ASSIGN_OR_RETURN(const proto::OverloadFeedback feedback, parse_feedback(probe));
  for (const proto::RateLimit& limit : feedback.limits()) set_limit(probe.sender, limit);
  return {};
}

void SoftPolicers::set_limit(LinkMemberId worker, const proto::RateLimit& limit) {
  const std::size_t address_size = limit.peer_address().size();
  SteeringPacket packet{.tunnel_index = limit.tunnel_index()};
  if (!proto::TrafficClass_IsValid(limit.traffic_class()) ||
      (address_size != IpAddress::ipv4_size && address_size != IpAddress::ipv6_size) ||
      select_worker(table_, packet) != verdict_accepted ||
      table_.get_workers().get_worker(packet.worker_slot) != worker) {
    return;
  }
  TunnelPolicers& tunnel = tunnels_[limit.tunnel_index()];
  if (tunnel.limits.worker_slot != packet.worker_slot) {
    tunnel = {.limits = {.worker_slot = packet.worker_slot}};
    tunnel.meters.fill({INT64_MIN, INT64_MIN});
  }
  const TrafficRate rate = to_traffic_rate(limit.rate());
  tunnel.limits.peer_address = to_steering_address(to_ip_address(limit.peer_address()));
  tunnel.limits.classes[limit.traffic_class()] = {
      make_meter_cost(rate.packets_per_second, rate.bits_per_second),
      to_steering_time(time_ + rate_limit_lifetime)};
  if (SteeringMirror* mirror = table_.get_mirror()) {
    mirror->set_limits(limit.tunnel_index(), &tunnel.limits);
  }
}

SteeringVerdict SoftPolicers::apply_limit(const SteeringPacket& packet) {
  const auto tunnel = tunnels_.find(packet.tunnel_index);
  if (tunnel == tunnels_.end()) return verdict_accepted;
  return police_packet(tunnel->second.limits, tunnel->second.meters, packet, time_);
}

void SoftPolicers::advance_time(TimePoint current_time) {
  time_ = std::max(time_, current_time);
  if (tunnels_.empty() || time_ < next_sweep_time_) return;
  next_sweep_time_ = time_ + rate_limit_lifetime;
  absl::erase_if(tunnels_, [this](const auto& entry) {
    for (const ClassLimit& limit : entry.second.limits.classes) {
      if (to_steering_time(time_) < limit.expiry_time) return false;
    }
    if (SteeringMirror* mirror = table_.get_mirror()) mirror->set_limits(entry.first, nullptr);
    return true;
  });
}

}  // namespace ipsecgw
