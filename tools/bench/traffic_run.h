// Sends a scenario's traffic over Ethernet links through a gateway, which need not be ipsecgw. The
// harness in bench/ starts the gateway, chooses the loads and measures the CPU time. The two
// exchange lines of JSON over standard input (<) and output (>):
//
//   > [{"peer_address": ...}, ...]        The tunnels to configure, unless the gateway is ipsecgw.
//   < "configured"
//   > "connected"                         Every tunnel is up.
//
// Then, for each trial until the input ends:
//
//   < {"load_factor": ..., "milliseconds": ...}
//   > {"begin_ns": ..., "end_ns": ...}    The measurement window, on CLOCK_MONOTONIC.
//   > {"arrived_packet_count": ..., "report": {...}}
//
// arrived_packet_count counts the packets verified in the window, whenever they were sent.
//
// On memif links, "listening" precedes all of this, the harness answers "started", and a trial is:
//
//   < {"pids": [...], "tampers_with_capture": false}
//   > "playing"
//   > "verifying"
//   > {"window_seconds": ..., "cpu_seconds": [...], "arrived_packet_count": ..., ...}
#pragma once

#include "bench/bypass/emulated_network.h"
#include "bench/frame_transport.h"
#include "control_plane/api/client.h"
#include "load/run_record.h"
#include "scenario/scenario.h"

namespace ipsecgw::bench {

enum class GatewayKind {
  ipsecgw,      // The REST API, IKEv2, ESP in UDP and VXLAN.
  ike,          // IKEv2, ESP in UDP and plain IP.
  static_keys,  // ESP and plain IP.
};

struct BypassOptions {
  NetworkOptions network;
  std::size_t packet_count = 0;  // Of each trial.
  ApiClientConfig api;           // For GatewayKind::ipsecgw.
};

struct TrafficOptions {
  GatewayKind gateway_kind = GatewayKind::ipsecgw;
  std::filesystem::path state_directory;  // Of the local cluster, for GatewayKind::ipsecgw.
  std::uint64_t seed = 0;
  peer::GatewayEndpoints gateway;
  Wiring wiring;  // Only its namespace, two interfaces and MAC addresses.
  // By node name. If not empty, each packet is sent through the interface of its tunnel's node.
  std::map<std::string, int> node_interfaces;
  // If set, the links are memif, and only the MAC addresses of wiring apply.
  std::optional<BypassOptions> bypass;
};

// Only the scenario's groups and generator_threads apply. It has no events.
[[nodiscard]] Expected<void> run_traffic(const scenario::Scenario& scenario,
                                         const TrafficOptions& options);

}  // namespace ipsecgw::bench
