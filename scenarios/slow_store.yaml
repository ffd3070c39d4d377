description: >-
  Each fsync of the store takes 1 s, while a node with over 2,000 tunnels dies, another goes silent, and
  a front end dies.
duration: 30s
measurement: {from: 500ms, until: 2s}

# The commitments cover the busiest tunnel, so P5 applies to all. The capacities admit them.
cluster:
  nodes: 6
  frontends: 4
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

peers:
  - {name: router, liveness_interval: 10s, retransmission: strongswan}

groups:
  - &offices
    name: offices
    count: 2200
    node: node-1
    peer: router
    committed_rate: 100 Mbit/s
    traffic: {shape: mixed, packet_rate: 40 kpps}
  - {<<: *offices, name: branches, node: node-2}

events:
  - {at: 2s, action: slow_disk, role: store, select: all, sync_time: 1s, duration: 28s, probed_tunnels: 500}
  - {at: 2s, every: 100ms, action: rekey, count: 5}
  - {at: 7s, action: kill, process: node-1}
  - {at: 15s, action: pause, process: node-2}
  - {name: kill a front end, at: 23s, action: kill, process: frontend-1, probed_tunnels: 1000}
  - {after: kill, every: 400ms, repeat: 10, action: replay, select: previous}
  - {after: pause, every: 400ms, repeat: 10, action: replay, select: previous}
  - {name: start the front end, after: slow_disk, action: restart, process: frontend-1}
  - {after: start the front end, action: expect_convergence}

minimums: {failed_over_tunnel_count: 4000, replayed_packet_count: 10000}
maximums: {refused_tunnel_count: 0, non_fault_lost_packet_count: 0}
