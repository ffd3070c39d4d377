#include "data_plane/steering/service_queue.h"

namespace ipsecgw {

Expected<void, DropReason> ServiceQueue::add_packet(Vni vni, const NetworkConfiguration& network,
                                                    ByteSpan packet) {
  ASSIGN_OR_RETURN(const IpPacketInfo& info, parse_ip_packet(packet));
  const NetworkService* service = network.get_service();
  if (service == nullptr || info.protocol != ip_protocol_udp ||
      service->find_peer(info.source) == nullptr) {
    return make_unexpected(DropReason::no_route);
  }
  if (info.total_size > max_packet_size) return make_unexpected(DropReason::packet_too_large);
  RateLimiter& limiter =
      limiters_.try_emplace(service->tenant, tenant_packet_interval, tenant_burst_packet_count)
          .first->second;
  if (packets_.size() == max_packet_count || !limiter.take_tokens(current_time_)) {
    return make_unexpected(DropReason::above_fair_share);
  }
  proto::HostPacket& message = packets_.emplace_back();
  message.set_vni(vni);
  message.set_network_uid(network.get_uid());
  message.set_ip_packet(copy_to_string(packet.first(info.total_size)));
  return {};
}

void ServiceQueue::advance_time(TimePoint current_time) {
  current_time_ = current_time;
  if (current_time < cleanup_time_) return;
  cleanup_time_ = current_time + 10s;
  std::erase_if(limiters_, [&](const auto& entry) { return entry.second.is_full(current_time); });
}

}  // namespace ipsecgw
