// What a worker holds for one tunnel, from its first acquire to its discard.
#pragma once

#include <memory>

#include "data_plane/node/bgp_responder.h"
#include "data_plane/node/frontend_directory.h"
#include "data_plane/node/installed_sa_set.h"
#include "data_plane/node/keepalive_sender.h"
#include "data_plane/node/path_mtu_prober.h"
#include "data_plane/node/peer_monitor.h"
#include "data_plane/node/traffic_increment.h"
#include "data_plane/rate_control/tunnel_meters.h"
#include "data_plane/transfer/ownership.h"
#include "data_plane/transfer/record_collector.h"
#include "data_plane/transfer/release_requests.h"
#include "data_plane/transfer/session_replica.h"
#include "data_plane/transfer/source_drain.h"
#include "data_plane/transfer/tunnel_tenures.h"
#include "shared/common/inside_address.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// The limits on outer packets to a tunnel's peer, which outlast a rekey. Zero means none.
struct CachedPathMtu {
  [[nodiscard]] std::uint16_t get_value() const {
    if (probed_value == 0) return reported_value;
    return reported_value == 0 ? probed_value : std::min(reported_value, probed_value);
  }

  std::uint16_t reported_value = 0;  // A copy of what the PathMtuTable knows from ICMP.
  std::uint16_t probed_value = 0;    // Set by the PathMtuProber.
  std::uint32_t table_version = 0;   // When reported_value was set.
  TimePoint expiry_time;             // Of reported_value.
};

// Each member is the state of one component of the worker, and only that component changes it.
struct alignas(64) HostedTunnel {
  // Whether packets are encrypted and decrypted here.
  [[nodiscard]] bool is_forwarding() const {
    return ownership.get_phase() == OwnershipPhase::active && !drain.has_stopped();
  }
  [[nodiscard]] bool is_acquiring() const {
    return ownership.get_phase() == OwnershipPhase::collecting ||
           ownership.get_phase() == OwnershipPhase::registering;
  }
  // Whether packets between the device's address and other are forbidden, because the former is in
  // an inside subnet and the latter is not the gateway's address in it.
  [[nodiscard]] bool leaves_inside_subnet(const IpAddress& device_address,
                                          const IpAddress& other) const {
    return settings.has_inside_addresses &&
           std::ranges::any_of(inside_addresses, [&](const InsideAddress& inside) {
             return inside.subnet.contains(device_address) && inside.address != other;
           });
  }

  // Whether the device may send from source, as far as the selectors of its SAs do not decide that.
  [[nodiscard]] bool is_source_allowed(const IpAddress& source) const {
    if (!settings.has_bgp && !sas.has_wide_selectors()) [[likely]]
      return settings.routes.is_source_allowed(source, index);
    return !settings.is_in_address_pool(source) &&
           settings.routes.has_source_route(source, index, learned_prefixes);
  }

  // Starts loading what the fast path reads.
  void prefetch_counters() const {
    __builtin_prefetch(&traffic);
    prefetch_lines<3>(&meters);
  }
  // The same for the stages.
  void prefetch_state() const {
    prefetch_range(this, &drain);
    prefetch_range(&meters, &meters.tenant);
  }

  const TunnelIndex index;
  PeerMonitor peer;
  TunnelTraffic traffic;  // Since the last TunnelTable::collect_traffic().
  CachedPathMtu path_mtu;
  EgressSelector egress;
  InstalledSaSet sas;
  HostedTunnelSettings settings;
  Ownership ownership;
  SourceDrain drain;
  alignas(cache_line_size) TunnelMeters meters;

  const std::uint64_t uid;
  TunnelTenures tenures;
  SessionReplica session;
  std::unique_ptr<RecordCollector> collector;  // Set in the collecting phase.
  // The ledger has committed the present tenure as complete, so its predecessors may discard.
  bool is_activation_committed = false;
  ReleaseRequests release_requests;
  // The latest request for each of the worker's tenures that could not be answered yet.
  std::map<TenureId, ReleaseTarget> unanswered_requests;
  KeepaliveState keepalive;
  MtuProbeState mtu_probe;
  std::vector<InsideAddress> inside_addresses;  // Not in settings, which every packet loads.
  RateLimiter icmp_error_limiter{1ms, /*burst_size=*/100};
  RateLimiter host_packet_limiter{5ms, /*burst_size=*/128};  // For packets to its shard.
  LearnedPrefixes learned_prefixes;  // Those of the installed session record.
  BgpResponder bgp_responder;
  // The offered counts at the last load report.
  TrafficCount reported_inbound_count;
  TrafficCount reported_outbound_count;
};

}  // namespace ipsecgw
