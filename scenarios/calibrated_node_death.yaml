description: The traffic and faults of node_death, on nodes whose calibrated capacity admits its commitments.
duration: 10s
measurement: {from: 1s, until: 3500ms}

# One node must admit over 300,000 packets/s. The front ends have the capacity of node_death.
cluster: {nodes: 5, workers_per_node: 10, frontends: 8, frontend_rate: 10G, frontend_packet_rate: 1M}

peers:
  - name: short-lived
    child_lifetime: 3s
    ike_lifetime: 7s
    liveness_interval: 2s

groups:
  - name: offices
    count: 2000
    node: node-1
    committed_rate: 1 Mbit/s
    committed_packet_rate: 150
    traffic: {shape: mixed, packet_rate: 115 kpps}
  - name: sensors  # One packet a second each.
    count: 200
    node: node-1
    committed_rate: 64 kbit/s
    traffic: {packet_rate: 200, arrivals: periodic, one_way_share: 50%}
  - name: rekeying
    count: 200
    peer: short-lived
    committed_rate: 1 Mbit/s
    traffic: {shape: mixed, packet_rate: 5 kpps}
  - name: neighbors
    count: 800
    committed_rate: 1 Mbit/s
    traffic: {shape: mixed, packet_rate: 40 kpps}

events:
  - {at: 0s, every: 100ms, action: rekey, group: offices, count: 5}
  - {at: 4s, action: kill, process: node-1}
  - {after: kill, every: 300ms, repeat: 8, action: replay, select: previous}

minimums:
  failed_over_tunnel_count: 2000
  failed_node_packets_per_second: 100000
  replayed_packet_count: 10000
  rekey_count: 500
maximums: {refused_tunnel_count: 0}
