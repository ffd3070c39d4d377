description: 20,000 BGP sessions with 400,000 prefixes, under churn, through the deaths of a node and a controller, and then idle.
duration: 40s
measurement: {from: 2s, until: 10s}

# Most devices send far less than their commitment, so the capacities are set rather than calibrated.
cluster: {nodes: 16, node_rate: 10G, node_packet_rate: 2500k,
          frontends: 3, frontend_rate: 100G, frontend_packet_rate: 25M}

peers:
  - {name: router, liveness_interval: 10s}

groups:
  # Each of these networks has its limit of 10,000 prefixes.
  - {name: carriers, device: bgp_router, prefixes: 20, count: 2000, tenants: 4, tunnels_per_network: 500,
     peer: router, committed_rate: 2 Mbit/s, traffic: {shape: mixed, packet_rate: 4 kpps}}
  - {name: offices, device: bgp_router, prefixes: 20, count: 18000, tenants: 4500,
     peer: router, committed_rate: 2 Mbit/s, traffic: {shape: mixed, packet_rate: 16 kpps}}

events:
  # Each second, 500 sessions withdraw a route and announce another.
  - {name: churn, at: 0s, every: 100ms, until: end of churn, action: replace_route, count: 50}

  - {name: node death, at: 12s, action: kill, select: busiest}
  - {name: failover, after: node death, action: measure_recovery}
  - {name: drain, after: failover, delay: 5s, action: drain}
  - {name: controller death, after: drain, delay: 2s, action: kill, role: controller, select: leader,
     probed_tunnels: 500, max_interruption: 0s}
  - {name: takeover, after: controller death, action: measure_recovery}
  - {name: end of churn, after: takeover, delay: 10s, action: set_load, factor: 0}
  - {name: equal routes, after: churn, action: expect_routes}

  # The totals of the last packets reach the store within 33 s. Each end sends a keepalive every 30 s.
  - {name: idle, after: equal routes, delay: 40s, action: measure_store_writes, duration: 35s}
  - {after: idle, action: expect_routes}

minimums:
  bgp_session_count: 20000
  bgp_prefix_count: 400000
  route_change_count: 25000
  failed_over_tunnel_count: 1000
maximums:
  bgp_reset_count: 0
  max_outage_ms: 3000
  collateral_lost_packet_count: 0
  non_fault_lost_packet_count: 0
  false_eviction_count: 0
  written_record_count: 0
