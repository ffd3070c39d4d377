description: A rack of four nodes with 20,000 busy tunnels goes silent, returns, and its packets are replayed.
duration: 8s
measurement: {from: 500ms, until: 2s}

# The capacities are set high enough to admit commitments that cover every tunnel's bursts.
cluster:
  nodes: 12
  nodes_per_failure_domain: 4
  frontends: 4
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

groups:
  - &offices
    name: offices-1
    count: 5000
    node: node-1
    committed_rate: 5 Mbit/s
    traffic: {packet_rate: 40 kpps, zipf_exponent: 0.5}
  - {<<: *offices, name: offices-2, node: node-2}
  - {<<: *offices, name: offices-3, node: node-3}
  - {<<: *offices, name: offices-4, node: node-4}

events:
  - {at: 3s, action: pause, process: node-1, whole_domain: true, duration: 3s, probed_tunnels: 1000}
  - {at: 3500ms, every: 500ms, repeat: 8, action: replay, count: 1000}

minimums:
  failed_over_tunnel_count: 20000
  failed_node_packets_per_second: 150000
  replayed_packet_count: 5000
maximums: {max_outage_ms: 1000, false_eviction_count: 0, refused_tunnel_count: 0}
