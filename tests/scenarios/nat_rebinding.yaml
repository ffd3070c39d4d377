description: The gateway learns a new NAT mapping from ESP alone, and keeps it through a move and a failover.
duration: 4s
cluster: {nodes: 5, controllers: 1, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}

peers:
  - {name: passive, nat: true, rekey_by: gateway, child_lifetime: 2s}

groups:
  - {name: offices, count: 40, peer: passive, committed_rate: 500k, traffic: {packet_rate: 1600}}

events:
  - {at: 200ms, action: rebind_nat}
  - {at: 1500ms, action: move}
  - {after: move, action: kill, select: busiest}
  - {after: kill, every: 300ms, repeat: 5, action: replay}

minimums: {rekey_count: 40, move_count: 40, failed_over_tunnel_count: 5}
