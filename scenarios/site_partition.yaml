description: >-
  With 15,000 tunnels in three sites, the link between two sites is cut, and later the controllers are cut off
  during a drain.
duration: 38s
measurement: {from: 500ms, until: 2s}

# Each machine stands for a site, with a store member, a controller, two front ends and four nodes.
cluster: {machines: 3, nodes: 12, frontends: 6}

groups:
  - name: offices
    count: 15000
    committed_rate: 12 kbit/s
    traffic: {shape: mixed, packet_rate: 8 kpps}

events:
  - name: two sites
    at: 3s
    action: partition
    role: controller
    whole_domain: true
    peers: {role: controller, whole_domain: true}
    duration: 8s
    probed_tunnels: 400
    max_interruption: 3s
  - {at: 4s, every: 1s, repeat: 4, action: replay, count: 1000}
  - {name: start the drain, at: 26s, action: drain, select: busiest, count: 3, wait: false}
  - {after: start the drain, action: drain, select: previous}
  # The controllers still reach the store, so they could evict members.
  - &cut_off
    name: controllers from front ends
    after: start the drain
    action: partition
    role: controller
    select: all
    peers: {role: frontend, select: all}
    duration: 8s
    probed_tunnels: 200
    max_interruption: 0s
  - {<<: *cut_off, name: controllers from nodes, peers: {role: node, select: all}}

# A drain of over 7 s shows that the controllers were cut off during it.
minimums: {tunnel_count: 15000, fault_count: 3, max_drain_ms: 7000}
maximums: {max_outage_ms: 3000, non_fault_lost_packet_count: 0}
