// What the simulated tunnels of one thread share.
#pragma once

#include "checker/findings.h"
#include "control_plane/ike/step.h"
#include "peer/sampling.h"
#include "shared/common/address.h"

namespace ipsecgw::peer {

struct GatewayEndpoints {
  Endpoint ike;
  Endpoint nat_t;
  Endpoint vxlan;
};

struct GeneratorStatistics {
  std::uint64_t planned_packet_count = 0;  // Without probes and replays.
  std::uint64_t skipped_packet_count = 0;  // Planned, but not sent because the generator was late.
  std::uint64_t forged_packet_count = 0;
  std::uint64_t delivered_flood_count = 0;
  Duration max_lag{};
  // Why peers discarded ESP packets. The checker counts each as lost.
  std::uint64_t window_rejection_count = 0;
  std::uint64_t uninstalled_spi_count = 0;
  std::uint64_t unmapped_port_count = 0;
  std::uint64_t bgp_reset_count = 0;
  std::uint64_t route_change_count = 0;
  checker::DelayHistogram route_change_delays;  // Until the gateway's acknowledgement.

  void merge(const GeneratorStatistics& other) {
    planned_packet_count += other.planned_packet_count;
    skipped_packet_count += other.skipped_packet_count;
    forged_packet_count += other.forged_packet_count;
    delivered_flood_count += other.delivered_flood_count;
    max_lag = std::max(max_lag, other.max_lag);
    window_rejection_count += other.window_rejection_count;
    uninstalled_spi_count += other.uninstalled_spi_count;
    unmapped_port_count += other.unmapped_port_count;
    bgp_reset_count += other.bgp_reset_count;
    route_change_count += other.route_change_count;
    route_change_delays.merge(other.route_change_delays);
  }
};

struct Environment {
  GatewayEndpoints gateway;
  std::uint64_t salt = 0;  // See checker::TunnelIdentity.
  RandomSource& key_random;
  RandomEngine engine;
  ike::IvAllocator iv_allocator{key_random};
  checker::Findings findings;
  GeneratorStatistics statistics;
  // A gateway whose store was rolled back can take an old response for that to a new request. It
  // then sends under a known SPI with keys that nobody has, which is a loss and no misdelivery.
  bool allows_unknown_keys = false;
};

}  // namespace ipsecgw::peer
