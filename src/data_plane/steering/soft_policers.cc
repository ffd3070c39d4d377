#include "data_plane/steering/soft_policers.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/capacity/capacity_model.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Expected<void, DropReason> SoftPolicers::apply_feedback(const ReceivedRecord& probe) {
  ASSIGN_OR_RETURN(const proto::OverloadFeedback feedback, parse_feedback(probe));
  for (const proto::RateLimit& limit : feedback.limits()) set_limit(probe.sender, limit);
  return {};
}

void SoftPolicers::set_limit(LinkMemberId worker, const proto::RateLimit& limit) {
  const std::size_t address_size = limit.peer_address().size();
  if (!proto::TrafficClass_IsValid(limit.traffic_class()) ||
      (address_size != IpAddress::ipv4_size && address_size != IpAddress::ipv6_size)) {
    return;
  }
  TunnelPolicers& tunnel = tunnels_[{limit.tunnel_index(), worker}];
  tunnel.peer_address = to_ip_address(limit.peer_address());
  Policer& policer = tunnel.by_class[limit.traffic_class()];
  policer.meter.set_rate(to_traffic_rate(limit.rate()));
  policer.expiry_time = time_ + rate_limit_lifetime;
}

bool SoftPolicers::apply_limit(TunnelIndex index, LinkMemberId worker, const LinkRecord& record,
                               std::size_t size) {
  const auto position = tunnels_.find(std::pair(index, worker));
  if (position == tunnels_.end()) return true;
  TunnelPolicers& tunnel = position->second;
  Policer& policer = tunnel.by_class[get_traffic_class(record, tunnel.peer_address)];
  if (time_ >= policer.expiry_time) return true;
  if (!policer.meter.has_credit(time_)) return false;
  policer.meter.charge_packet(time_, size);
  return true;
}

void SoftPolicers::advance_time(TimePoint current_time) {
  time_ = std::max(time_, current_time);
  if (tunnels_.empty() || time_ < next_sweep_time_) return;
  next_sweep_time_ = time_ + rate_limit_lifetime;
  absl::erase_if(tunnels_, [this](const auto& entry) {
    return std::ranges::all_of(entry.second.by_class, [this](const Policer& policer) {
      return time_ >= policer.expiry_time;
    });
  });
}

}  // namespace ipsecgw
