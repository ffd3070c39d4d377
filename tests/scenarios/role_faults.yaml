description: A front end, a store member and a controller restart in turn, and then tunnels move.
duration: 5s
cluster: {nodes: 4, controllers: 3, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}

groups:
  - {name: offices, count: 30, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 1000}}

events:
  - {name: front end, at: 500ms, action: restart, role: frontend}
  - {name: store member, after: front end, delay: 1s, action: restart, role: store}
  - {name: controller, after: store member, delay: 1s, action: restart, role: controller}
  - {after: controller, delay: 4s, action: move, with_rekey: true}

minimums: {move_count: 30, rekey_count: 30, max_outage_ms: 0}
