description: >-
  20,000 tunnels go without a store quorum for ten child lifetimes and three IKE lifetimes, while three nodes,
  a front end and a controller die in turn.
duration: 345s
measurement: {from: 1s, until: 5s}
compare_usage: true

# The commitments cover the busiest tunnel, so P5 applies to all. The capacities admit them.
cluster:
  nodes: 9
  frontends: 4
  node_rate: 500 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

# The margin allows for two retransmissions of a request that was lost with a front end or controller.
peers:
  - &router
    name: router
    child_lifetime: 30s
    ike_lifetime: 100s
    rekey_margin: 13s
    retransmission: strongswan
    liveness_interval: 10s
  - {<<: *router, name: active, rekey_by: peer}
  - {<<: *router, name: passive, rekey_by: gateway}
  - {<<: *router, name: behind-nat, nat: true}

groups:
  - &offices
    name: offices
    count: 5000
    peer: router
    committed_rate: 50 Mbit/s
    traffic: {shape: mixed, packet_rate: 20 kpps}
  - {<<: *offices, name: branches, peer: active}
  - {<<: *offices, name: shops, peer: passive}
  - {<<: *offices, name: homes, peer: behind-nat}

events:
  - {name: kill the quorum, at: 10s, action: kill, role: store, select: quorum, probed_tunnels: 1000}
  - {after: kill the quorum, delay: 10s, every: 60s, repeat: 5, action: expect_refusal}
  - {after: kill the quorum, delay: 15s, every: 20s, repeat: 14, action: rebind_nat, group: homes, count: 100}
  - {after: kill the quorum, every: 10s, repeat: 31, action: probe}
  - {name: kill a node, after: kill the quorum, delay: 40s, action: kill, select: busiest}
  - {name: kill a second node, after: kill a node, delay: 50s, action: kill, select: busiest}
  - {name: kill a third node, after: kill a second node, delay: 50s, action: kill, select: busiest}
  - {name: kill a front end, after: kill a third node, delay: 50s, action: kill, process: frontend-1, probed_tunnels: 2000}
  - {name: kill a controller, after: kill a front end, delay: 50s, action: kill, process: controller-1, probed_tunnels: 2000}
  - {after: kill a node, every: 500ms, repeat: 8, action: replay, select: previous}
  - {after: kill a second node, every: 500ms, repeat: 8, action: replay, select: previous}
  - {after: kill a third node, every: 500ms, repeat: 8, action: replay, select: previous}
  - {after: kill a front end, every: 500ms, repeat: 8, action: replay, select: previous}
  - {after: kill a controller, every: 500ms, repeat: 8, action: replay, select: previous}
  - {name: start the store, after: kill the quorum, delay: 310s, action: restart, select: previous}
  - {name: start the front end, after: start the store, action: restart, process: frontend-1}
  - {name: start the controller, after: start the front end, action: restart, process: controller-1}
  - {after: start the controller, action: expect_convergence}

minimums:
  tunnel_count: 20000
  rekey_count: 260000
  failed_over_tunnel_count: 4000
  replayed_packet_count: 50000
  refused_change_count: 5
maximums: {non_fault_lost_packet_count: 0, missing_usage_packet_count: 0, excess_usage_packet_count: 0}
