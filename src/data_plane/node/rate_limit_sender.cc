#include "data_plane/node/rate_limit_sender.h"

#include "data_plane/rate_control/overload_feedback.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration refresh_interval = rate_limit_lifetime / 5;
// A limit exceeds the forwarded rate by this factor.
constexpr double limit_factor = 1.25;
// At each refresh without drops. With less, the limit would lag behind the worker's rising shares.
constexpr double growth_factor = 2;

// Returns what a front end must pass so that the worker can forward forwarded_rate, and at least
// the commitment, even among as many forgeries as the failure budget allows.
TrafficRate get_required_rate(const TunnelMeters& meters, proto::TrafficClass traffic_class,
                              const TrafficRate& forwarded_rate) {
  TrafficRate rate;
  if (traffic_class != proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS) {
    const TrafficRate& commitment = traffic_class == proto::TRAFFIC_CLASS_OUTBOUND
                                        ? meters.commitment.outbound
                                        : meters.commitment.inbound;
    rate = {std::max(forwarded_rate.bits_per_second, commitment.bits_per_second),
            std::max(forwarded_rate.packets_per_second, commitment.packets_per_second)};
  }
  if (traffic_class == proto::TRAFFIC_CLASS_OUTBOUND) return rate;
  rate = get_esp_rate(rate);
  const TrafficRate failure_budget = meters.get_failure_budget(traffic_class);
  return {rate.bits_per_second + failure_budget.bits_per_second,
          rate.packets_per_second + failure_budget.packets_per_second};
}

proto::RateLimit make_message(const HostedTunnel& tunnel, proto::TrafficClass traffic_class,
                              const TrafficRate& rate) {
  proto::RateLimit message;
  message.set_tunnel_index(tunnel.index);
  message.set_traffic_class(traffic_class);
  message.set_peer_address(to_proto(tunnel.sas.get_peer_address()));
  *message.mutable_rate() = to_proto(rate);
  return message;
}

}  // namespace

void RateLimitSender::send_limits(TimePoint current_time) {
  if (limits_.empty() || current_time < next_pass_time_) return;
  next_pass_time_ = current_time + CongestionDetector::interval;
  std::erase_if(limits_, [&](const auto& entry) {
    const auto& [key, limit] = entry;
    const HostedTunnel* tunnel = tunnels_.find_tunnel(key.first);
    return tunnel == nullptr || (!tunnel->meters.classes[key.second].has_drops &&
                                 current_time >= limit.drop_time + overload_timeout);
  });

  std::map<LinkMemberId, proto::OverloadFeedback> messages;
  for (auto& [key, limit] : limits_) {
    const auto [index, traffic_class] = key;
    HostedTunnel& tunnel = *tunnels_.find_tunnel(index);
    if (!update_limit(limit, tunnel.meters, traffic_class, current_time)) continue;
    for (const LinkMemberId frontend : tunnel.egress.get_candidates()) {
      proto::OverloadFeedback& feedback = messages[frontend];
      if (feedback.limits_size() == max_rate_limit_count) {
        write_feedback(link_, frontend, std::exchange(feedback, {}));
      }
      *feedback.add_limits() = make_message(tunnel, traffic_class, *limit.rate);
    }
  }
  for (const auto& [frontend, feedback] : messages) write_feedback(link_, frontend, feedback);
}

bool RateLimitSender::update_limit(Limit& limit, TunnelMeters& meters,
                                   proto::TrafficClass traffic_class, TimePoint current_time) {
  if (limit.rate && current_time < *limit.sample_time + refresh_interval) return false;
  const TrafficCount count = meters.get_forwarded_count(traffic_class);
  const TrafficCount previous_count = std::exchange(limit.forwarded_count, count);
  const std::optional<TimePoint> previous_time = std::exchange(limit.sample_time, current_time);
  // The count restarts if the tunnel leaves this worker and returns.
  if (!previous_time || count.byte_count < previous_count.byte_count ||
      count.packet_count < previous_count.packet_count) {
    return false;
  }
  double factor = growth_factor;
  if (std::exchange(meters.classes[traffic_class].has_drops, false) || !limit.rate) {
    // The scheduler sizes a share by the demand that the worker sees.
    factor = meters.tenant->has_shared_commitment ? growth_factor : limit_factor;
    limit.drop_time = current_time;
    limit.rate = get_required_rate(
        meters, traffic_class, (count - previous_count).get_rate(current_time - *previous_time));
  }
  limit.rate->bits_per_second *= factor;
  limit.rate->packets_per_second *= factor;
  return true;
}

}  // namespace ipsecgw
