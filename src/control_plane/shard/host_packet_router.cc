#include "control_plane/shard/host_packet_router.h"

namespace ipsecgw {

HostPacketRouter::HostPacketRouter(ControllerContext& context, CommandOutbox& outbox,
                                   DeliveryHandler deliver_packet)
    : context_(context), outbox_(outbox), deliver_packet_(std::move(deliver_packet)) {
  subscription_ = context.state.tenants.add_listener(
      [this](const std::string& tenant, const auto* /*previous*/, const auto* current) {
        if (current == nullptr) tenant_limiters_.erase(tenant);
      });
}

void HostPacketRouter::route_packets(const Member& sender, const proto::HostPackets& packets) {
  if (sender.role == Role::frontend) return;
  for (const proto::HostPacket& packet : packets.packets()) {
    if (packet.tunnel_index() != 0) ++result_counts_[route_packet(sender, packet)];
  }
  outbox_.flush_messages();
}

std::string_view HostPacketRouter::route_packet(const Member& sender,
                                                const proto::HostPacket& packet) {
  const proto::TunnelRecord* tunnel = context_.state.tunnels.find_record(packet.tunnel_index());
  if (tunnel == nullptr || tunnel->uid() != packet.tunnel_uid() || tunnel->is_deleted()) {
    return "unknown_tunnel";
  }
  RateLimiter& limiter =
      tenant_limiters_.try_emplace(tunnel->tenant(), tenant_packet_interval, tenant_burst_size)
          .first->second;
  if (!limiter.take_tokens(context_.loop.get_time())) return "rate_limited";
  if (deliver_packet_(packet)) return "delivered";
  // A node knows only the sender of the shard's latest message. One hop cannot form a loop.
  const IncarnationId& holder =
      context_.state.shard_holders.get_holder(get_shard_index(packet.tunnel_index()));
  if (sender.role != Role::node || holder.is_zero()) return "no_shard";
  outbox_.add_host_packet(holder, packet);
  return "forwarded";
}

Metric HostPacketRouter::make_metric() const {
  Metric metric{"ipsecgw_shard_host_packets_total",
                "Packets from devices to the inside addresses of tunnels.", MetricType::counter};
  for (const auto& [result, count] : result_counts_) {
    metric.samples.push_back({{{"result", std::string(result)}}, static_cast<double>(count)});
  }
  return metric;
}

}  // namespace ipsecgw
