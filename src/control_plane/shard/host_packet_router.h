#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/shard/command_outbox.h"
#include "control_plane/store/controller_context.h"
#include "shared/common/metrics.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Brings the packets that devices send to inside addresses to the shards of their tunnels.
class HostPacketRouter {
 public:
  // Each worker limits a tenant too. This limit bounds the sum over all workers.
  static constexpr Duration tenant_packet_interval = 100us;
  static constexpr std::int64_t tenant_burst_size = 10'000;

  // Returns false if this controller does not run the tunnel's shard.
  using DeliveryHandler = std::function<bool(const proto::HostPacket&)>;

  // context and outbox must outlive this object.
  HostPacketRouter(ControllerContext& context, CommandOutbox& outbox,
                   DeliveryHandler deliver_packet);

  // Ignores the packets of service addresses.
  void route_packets(const Member& sender, const proto::HostPackets& packets);
  [[nodiscard]] Metric make_metric() const;

 private:
  // Returns the result label of the metric.
  [[nodiscard]] std::string_view route_packet(const Member& sender,
                                              const proto::HostPacket& packet);

  ControllerContext& context_;
  CommandOutbox& outbox_;
  DeliveryHandler deliver_packet_;
  absl::flat_hash_map<std::string, RateLimiter> tenant_limiters_;
  std::map<std::string_view, std::uint64_t> result_counts_;
  Subscription subscription_;
};

}  // namespace ipsecgw
