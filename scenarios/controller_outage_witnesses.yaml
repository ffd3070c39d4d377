description: >-
  With every controller and store member dead, a node with over 2,000 tunnels loses two witnesses in turn.
duration: 10s
measurement: {from: 500ms, until: 2s}

# The commitments cover the busiest tunnel, so P5 applies to all. The capacities admit them.
cluster:
  nodes: 8
  frontends: 4
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

peers:
  - {name: router, liveness_interval: 10s, retransmission: strongswan}

# The witnesses hold standbys too, and only controllers name new ones. So no tunnel runs on them.
groups:
  - {name: offices, count: 2200, node: node-1, peer: router, committed_rate: 100 Mbit/s,
     traffic: {shape: mixed, packet_rate: 60 kpps}}
  - {name: neighbors, count: 1000, node: node-1, peer: router, committed_rate: 100 Mbit/s,
     traffic: {shape: mixed, packet_rate: 20 kpps}}

events:
  - {name: kill the controllers, at: 2s, action: kill, role: controller, select: all, probed_tunnels: 500}
  - {name: kill the store, after: kill the controllers, action: kill, role: store, select: all, probed_tunnels: 500}
  - {name: kill a witness, after: kill the store, delay: 5s, action: kill, witness_of: node-1}
  - {name: kill another witness, after: kill a witness, delay: 5s, action: kill, witness_of: node-1}
  - {after: kill a witness, every: 1s, repeat: 14, action: replay}
  - {after: kill another witness, delay: 5s, action: expect_traffic}
  - {name: start the store, after: expect_traffic, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {after: start the controllers, action: expect_convergence}

minimums: {replayed_packet_count: 10000}
maximums: {refused_tunnel_count: 0, non_fault_lost_packet_count: 0}
