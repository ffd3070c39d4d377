description: 60,000 tunnels on 400 small nodes, with moves and a failover to watch on the dashboard.
duration: 100s

# The capacities are low enough for one machine's traffic to load the pool visibly.
cluster: {nodes: 400, nodes_per_failure_domain: 10, node_rate: 10M, node_packet_rate: 600,
          frontends: 4, frontend_rate: 20G, frontend_packet_rate: 4M}

groups:
  - {name: offices, count: 59100, committed_rate: 10 kbit/s, committed_packet_rate: 1,
     traffic: {packet_rate: 30 kpps}}
  - {name: retail, count: 900, tenants: 1, committed_rate: 500 kbit/s, committed_packet_rate: 50,
     traffic: {shape: mixed, packet_rate: 30 kpps}}

events:
  - {at: 0s, action: set_load, group: retail, factor: 0.1}
  - {at: 10s, action: set_load, group: retail, factor: 0.5}
  - {at: 20s, action: set_load, group: retail, factor: 1}
  - {at: 2s, every: 5s, action: move, group: retail, count: 1}
  - {at: 25s, action: drain, count: 3}
  - {at: 35s, action: kill, process: node-137}
