description: BGP sessions under churn, through a restart of their devices and the deaths of a node and a controller.
duration: 1s
cluster: {nodes: 5, controllers: 2, frontends: 2}

groups:
  - {name: routers, device: bgp_router, prefixes: 20, count: 30, tenants: 3, committed_rate: 1M,
     traffic: {shape: mixed, packet_rate: 300}}

events:
  - {name: churn, at: 0s, every: 100ms, until: takeover, action: replace_route, count: 3}
  - {at: 0s, every: 200ms, until: expect_routes, action: measure_store_writes, duration: 200ms}
  - {name: restart, at: 0s, action: restart_peer, count: 5}
  - {after: restart, action: rekey, count: 5}
  - {name: node death, after: rekey, action: kill, select: busiest}
  - {name: failover, after: node death, action: measure_recovery}
  - {name: controller death, after: failover, action: kill, role: controller, select: leader}
  - {name: takeover, after: controller death, action: measure_recovery}
  - {after: takeover, delay: 200ms, action: expect_routes}

minimums: {bgp_session_count: 30, bgp_prefix_count: 600, route_change_count: 6, written_record_count: 1}
maximums: {bgp_reset_count: 0}
