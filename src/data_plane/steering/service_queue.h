#pragma once

#include <map>
#include <vector>

#include "data_plane/steering/network_configuration.h"
#include "proto/host_packet.pb.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// The packets for networks' service addresses that wait for a front end's control thread. Each
// tenant has a rate of its own.
class ServiceQueue {
 public:
  static constexpr std::size_t max_packet_size = 4'200;
  static constexpr std::size_t max_packet_count = 4'096;
  static constexpr Duration tenant_packet_interval = 250us;
  static constexpr std::int64_t tenant_burst_packet_count = 512;

  // Admits only UDP from the network's service peers.
  [[nodiscard]] Expected<void, DropReason> add_packet(Vni vni, const NetworkConfiguration& network,
                                                      ByteSpan packet);
  void advance_time(TimePoint current_time);
  [[nodiscard]] std::vector<proto::HostPacket> take_packets() {
    return std::exchange(packets_, {});
  }

 private:
  TimePoint current_time_;
  TimePoint cleanup_time_;
  std::map<std::string, RateLimiter> limiters_;  // By tenant.
  std::vector<proto::HostPacket> packets_;
};

}  // namespace ipsecgw
