description: >-
  One of three zones with 60,000 tunnels goes silent at peak during a wave of rekeys, with both leaders.
  Another node then dies, and the zone returns.
duration: 40s
measurement: {from: 1s, until: 4s}

# Each zone has three racks of two nodes. The 11 nodes that survive can carry 352 Gbit/s. The offices are committed
# 300 Gbit/s, so admission must refuse at least 480 of the latecomers.
cluster:
  zones: 3
  nodes: 18
  nodes_per_failure_domain: 2
  frontends: 6
  node_rate: 32 Gbit/s
  node_packet_rate: 100 Mpps
  frontend_rate: 500 Gbit/s
  frontend_packet_rate: 100 Mpps

peers:
  - {name: router, liveness_interval: 30s, retransmission: strongswan}

groups:
  - {name: offices, count: 60000, peer: router, committed_rate: 5 Mbit/s,
     traffic: {shape: mixed, zipf_exponent: 0.5, packet_rate: 150 kpps}}
  - {name: latecomers, count: 1000, open: false, peer: router, committed_rate: 100 Mbit/s,
     traffic: {shape: mixed, packet_rate: 30 kpps}}

events:
  - {at: 0s, action: open, group: latecomers}
  - {name: elect the scheduler, after: open, action: elect, process: controller-1}
  - {name: elect the store leader, after: elect the scheduler, action: elect, process: store-1}
  - {after: elect the store leader, every: 100ms, repeat: 200, action: rekey, count: 100}
  - {name: lose the zone, after: elect the store leader, delay: 5s, action: pause, process: controller-1,
     whole_domain: true, probed_tunnels: 3000}
  - {name: kill a node, after: lose the zone, delay: 15s, action: kill, select: busiest, probed_tunnels: 3000}
  - {name: return the zone, after: lose the zone, delay: 35s, action: resume, select: previous}
  - {after: lose the zone, every: 1s, repeat: 45, action: replay, count: 2000}
  - {after: return the zone, action: expect_convergence}

minimums:
  tunnel_count: 60000
  refused_tunnel_count: 480
  failed_leader_count: 2
  failed_over_tunnel_count: 20000
  rekey_count: 15000
  replayed_packet_count: 50000
maximums: {refused_tunnel_count: 1000, max_node_count: 18, non_fault_lost_packet_count: 0}
