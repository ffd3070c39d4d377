description: >-
  With every controller and store member dead, a front end restarts. The other one then dies, so that the first
  carries everything.
duration: 10s
measurement: {from: 500ms, until: 2s}

# The commitments cover the busiest tunnel, so P5 applies to all. The capacities admit them.
cluster:
  nodes: 5
  frontends: 2
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

peers:
  - {name: router, liveness_interval: 10s, retransmission: strongswan}

groups:
  - {name: offices, count: 2200, node: node-1, peer: router, committed_rate: 100 Mbit/s,
     traffic: {shape: mixed, packet_rate: 60 kpps}}
  - {name: neighbors, count: 1000, peer: router, committed_rate: 100 Mbit/s,
     traffic: {shape: mixed, packet_rate: 20 kpps}}

events:
  - {name: kill the controllers, at: 2s, action: kill, role: controller, select: all, probed_tunnels: 500}
  - {name: kill the store, after: kill the controllers, action: kill, role: store, select: all, probed_tunnels: 500}
  - {name: restart a front end, after: kill the store, delay: 5s, action: kill, process: frontend-1, duration: 1s,
     probed_tunnels: 1000}
  - {name: kill the other, after: restart a front end, delay: 3s, action: kill, process: frontend-2, probed_tunnels: 1000}
  - {after: restart a front end, every: 1s, repeat: 6, action: replay}
  - {after: kill the other, delay: 5s, action: expect_traffic}
  - {name: start the store, after: expect_traffic, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {name: start the front end, after: start the controllers, action: restart, process: frontend-2}
  - {after: start the front end, action: expect_convergence}

minimums: {replayed_packet_count: 10000}
maximums: {refused_tunnel_count: 0, non_fault_lost_packet_count: 0}
