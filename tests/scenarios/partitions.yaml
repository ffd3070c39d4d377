description: Partial and one-way partitions, each longer than the limit of P3, with rekeys and replays.
duration: 18s
cluster: {nodes: 6, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}

groups:
  - {name: offices, count: 60, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 1000}}

events:
  - {at: 0s, every: 500ms, action: replay}
  - {at: 0s, every: 200ms, action: rekey, count: 5}
  - {name: forwards nothing, at: 500ms, action: partition, process: node-1, peers: {role: frontend, select: all}, duration: 3.5s}
  - {name: one front end, at: 2s, action: partition, process: node-2, peers: {process: frontend-1}, direction: receive, duration: 3.5s}
  - {name: cannot send, at: 5s, action: partition, process: node-3, direction: send, duration: 3.5s}
  - {name: use the healed node, after: forwards nothing, delay: 8s, action: move, count: 1, to: node-1}
  - {name: no scheduler, at: 9s, action: partition, role: frontend, select: all, peers: {role: controller, select: leader}, duration: 3.5s}
  # The hash can send all of a node's traffic through one front end, so each is cut off once.
  - {name: the other front end, at: 14s, action: partition, process: node-4, peers: {process: frontend-2}, direction: receive, duration: 3.5s}

minimums: {fault_count: 5, max_outage_ms: 900, rekey_count: 100, replayed_packet_count: 1000}
