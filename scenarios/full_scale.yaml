description: 30,000 tenants and 60,000 tunnels on 400 nodes, through failovers, moves and a 50-node drain.
duration: 80s
measurement: {from: 2s, until: 5s}

# 400 nodes share the cores that each would count as its own, and most tunnels send far less than
# their commitment, so the capacities are set rather than calibrated.
cluster: {nodes: 400, nodes_per_failure_domain: 10, node_rate: 10G, node_packet_rate: 1M,
          frontends: 8, frontend_rate: 20G, frontend_packet_rate: 4M}

peers:
  - {name: office, liveness_interval: 10s}
  - {name: short-lived, liveness_interval: 10s, child_lifetime: 30s, ike_lifetime: 60s}

# A packet costs an otherwise idle node and its witnesses up to six wake-ups. One machine cannot
# afford those for every packet, so most of the traffic is on a few nodes.
groups:
  - {name: killed, count: 2000, node: node-1, peer: office, committed_rate: 1 Mbit/s,
     traffic: {shape: mixed, packet_rate: 52 kpps}}
  - {name: frozen, count: 2000, node: node-11, peer: office, committed_rate: 1 Mbit/s,
     traffic: {shape: mixed, packet_rate: 52 kpps}}
  - {name: killed-later, count: 2000, node: node-21, peer: office, committed_rate: 1 Mbit/s,
     traffic: {shape: mixed, packet_rate: 2 kpps}}
  - {name: busy-1, count: 2000, node: node-41, peer: office, committed_rate: 1 Mbit/s,
     traffic: {shape: mixed, packet_rate: 66 kpps}}
  - {name: busy-2, count: 2000, node: node-51, peer: office, committed_rate: 1 Mbit/s,
     traffic: {shape: mixed, packet_rate: 66 kpps}}
  - {name: drained, count: 20, node: node-61, peer: office, committed_rate: 10 Mbit/s,
     traffic: {shape: mixed, packet_rate: 5 kpps}}
  - name: data-center
    count: 1
    tenants: 1
    node: node-31
    peer: short-lived
    committed_rate: 1100 Mbit/s
    committed_packet_rate: 100 kpps
    traffic: {shape: bulk, rate: 2040 Mbit/s}
  - name: rekeying
    count: 1500
    peer: short-lived
    committed_rate: 1 Mbit/s
    traffic: {shape: mixed, packet_rate: 2 kpps}
  - name: offices
    count: 48479
    tenants: 24239
    peer: office
    committed_rate: 1 Mbit/s
    traffic: {shape: mixed, packet_rate: 15 kpps}

events:
  # 60,000 tunnels that rekey hourly do so 17 times a second.
  - {at: 0s, every: 100ms, action: rekey, count: 17}

  # The traffic of `killed` passes to `frozen`, and then to the two busy groups.
  - {at: 0s, action: set_load, group: frozen, factor: 0}
  - {at: 0s, action: set_load, group: data-center, factor: 0}
  - {at: 0s, action: set_load, group: drained, factor: 0.02}
  - {at: 5s, action: kill, process: node-1}
  - {after: kill, action: measure_recovery}
  - {after: kill, delay: 1s, every: 1s, repeat: 2, action: replay, select: previous}

  - {after: kill, delay: 4s, action: set_load, group: killed, factor: 0.02}
  - {after: kill, delay: 4s, action: set_load, group: frozen, factor: 1}
  - {after: kill, delay: 5s, action: pause, process: node-11}
  - {after: pause, action: measure_recovery}

  - {after: pause, delay: 4s, action: set_load, group: frozen, factor: 0.02}
  - {after: pause, delay: 4s, action: set_load, group: busy-1, factor: 1.4}
  - {after: pause, delay: 4s, action: set_load, group: busy-2, factor: 1.4}
  - {after: pause, delay: 5s, action: set_load, group: data-center, factor: 1}
  - {after: pause, delay: 7s, every: 207ms, repeat: 20, action: move, group: data-center}
  - {after: move, delay: 1s, action: set_load, group: data-center, factor: 0}

  # Each move races with its rekey, and only about two of three overlap it.
  - {after: move, delay: 2s, action: move, group: rekeying, with_rekey: true, name: first move during a rekey}
  - {after: first move during a rekey, delay: 2s, action: move, group: rekeying, with_rekey: true,
     name: move during a rekey}
  - {after: move during a rekey, delay: 1s, action: restart_peer, group: offices}
  - {after: move during a rekey, delay: 1s, action: kill, process: node-21, name: second kill}
  - {after: second kill, action: measure_recovery}

  - {after: restart_peer, action: set_load, group: drained, factor: 1}
  - {after: restart_peer, delay: 1s, action: drain, count: 50}
  - {after: restart_peer, delay: 2s, action: drain, process: node-61, name: drain of a loaded node}
  - {after: drain, delay: 1s, action: kill, role: controller, select: leader, probed_tunnels: 1000,
     max_interruption: 0s, name: kill of the scheduler}
  - {after: kill of the scheduler, action: measure_recovery}

minimums:
  tenant_count: 30000
  tunnel_count: 60000
  max_node_count: 400
  delivered_packets_per_second: 200000
  min_node_packets_per_second: 5
  failed_over_tunnel_count: 6000
  failed_node_packets_per_second: 50000
  rekey_count: 13334  # Ten times the hourly rate.
  overlapping_rekey_count: 1000
maximums:
  false_eviction_count: 0
