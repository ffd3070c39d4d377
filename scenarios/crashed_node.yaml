description: The process of a node with 2,000 tunnels dies, which is detected before any timeout.
duration: 6s
measurement: {from: 500ms, until: 2s}

# The capacities are set high enough to admit commitments that cover the busiest tunnel.
cluster:
  nodes: 5
  workers_per_node: 2
  frontends: 4
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

groups:
  - name: offices
    count: 2000
    node: node-1
    committed_rate: 100 Mbit/s
    traffic: {shape: mixed, packet_rate: 80 kpps}

events:
  - {at: 0s, every: 100ms, action: rekey, count: 5}
  - {at: 3s, action: kill, process: node-1}
  - {at: 3500ms, every: 300ms, repeat: 8, action: replay}

minimums:
  failed_over_tunnel_count: 2000
  failed_node_packets_per_second: 75000
  replayed_packet_count: 10000
# A silent node is reported after 150 ms at the earliest.
maximums: {max_outage_ms: 150, false_eviction_count: 0, refused_tunnel_count: 0}
