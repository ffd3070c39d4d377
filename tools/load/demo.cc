#include "load/demo.h"

#include <fmt/core.h>

#include <algorithm>

namespace ipsecgw::load {
namespace {

// A larger demo would show nothing new, and would outgrow a stock kernel's socket buffers.
constexpr unsigned max_used_core_count = 16;
// With fewer cores, a burst of moves and rekeys makes packet threads wait 10 ms for a core, which
// P4 counts against the busiest tunnel. The demo then has fewer processes and packets, and that
// burst follows the tunnel's moves. See journal/test-reliability.md.
constexpr unsigned min_full_demo_core_count = 8;

constexpr std::string_view demo_template = R"(
description: >-
  Simulated devices and tenant networks exchange traffic through a local cluster while tunnels
  rekey and move and a node dies. Every packet is checked.
duration: 11s
cluster:
  nodes: {node_count}
  controllers: {controller_count}
  frontends: {frontend_count}
  node_rate: 10 Gbit/s
  node_packet_rate: 1 Mpps
  frontend_rate: 10 Gbit/s
  frontend_packet_rate: 1 Mpps
generator_threads: {thread_count}
peers:
  - name: short-lived
    child_lifetime: 4s
groups:
  - name: offices
    count: {tunnel_count}
    committed_rate: 1 Mbit/s
    traffic:
      shape: mixed
      packet_rate: {packet_rate}
  - name: branches
    count: 20
    peer: short-lived
    committed_rate: 1 Mbit/s
    traffic:
      packet_rate: 200
  - name: data-center
    count: 1
    peer: short-lived
    committed_rate: 100 Mbit/s
    traffic:
      packet_rate: {moving_packet_rate}
events:
  - name: move the busiest tunnel to another node
    at: 1s
    every: 200ms
    repeat: 15
    action: move
    group: data-center
  - name: move tunnels in the middle of a rekey
    at: {rekey_time}
    action: move
    group: branches
    with_rekey: true
  - name: kill the busiest node
    at: {kill_time}
    action: kill
    select: busiest
  - name: replay packets that the dead node had delivered
    after: kill the busiest node
    every: 200ms
    repeat: 5
    action: replay
    select: previous
minimums:
  move_count: 35
  rekey_count: 20
  failed_over_tunnel_count: 1
  replayed_packet_count: 1
)";

}  // namespace

std::string make_demo_scenario(unsigned core_count) {
  const unsigned scale = std::min(core_count, max_used_core_count);
  const bool is_full = core_count >= min_full_demo_core_count;
  return fmt::format(demo_template, fmt::arg("node_count", is_full ? 5 : 4),
                     fmt::arg("controller_count", is_full ? 3 : 1),
                     fmt::arg("frontend_count", is_full ? 2 + scale / 8 : 1),
                     fmt::arg("rekey_time", is_full ? "2500ms" : "5200ms"),
                     fmt::arg("kill_time", is_full ? "5500ms" : "7s"),
                     fmt::arg("thread_count", 1 + scale / 4), fmt::arg("tunnel_count", 100 * scale),
                     fmt::arg("packet_rate", (is_full ? 1000 : 250) * scale),
                     fmt::arg("moving_packet_rate", 1200 + 200 * scale));
}

}  // namespace ipsecgw::load
