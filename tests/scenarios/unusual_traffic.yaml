description: Sequence jumps, burst loss, late duplicates, shared NATs and jumbo packets, through moves and a failover.
duration: 6s
cluster: {nodes: 4, controllers: 1, frontend_rate: 10G, frontend_packet_rate: 1M,
          node_rate: 10G, node_packet_rate: 1M}

peers:
  - {name: extended, esn: true}

# Each device sends 200 packets/s.
groups:
  - {name: extended, peer: extended, count: 2, committed_rate: 5M, traffic: {packet_rate: 800}}
  - {name: exhausted, count: 2, committed_rate: 5M, traffic: {packet_rate: 800}}
  - name: burst-loss
    count: 2
    committed_rate: 5M
    wan: {loss: 1%, loss_duration: 200ms}
    traffic: {packet_rate: 800}
  - name: late-duplicates
    count: 2
    committed_rate: 5M
    wan: {duplication: 30%, duplication_delay: 900ms}
    traffic: {packet_rate: 800}
  - {name: shared-nat, count: 4, tenants: 4, peers_per_address: 4, committed_rate: 5M, traffic: {packet_rate: 1600}}
  - name: jumbo
    count: 2
    committed_rate: 30M
    traffic: {packet_rate: 800, sizes: [{min: 1400, max: 9000}, {min: 9000, max: 9000}]}

events:
  - {at: 200ms, every: 300ms, action: replay}
  # Each jump is one that RFC 4303, appendix A, lets a receiver follow.
  - {at: 200ms, action: jump_sequence, group: extended, to: 2147483648}
  # These numbers pass 2^32 between moves.
  - {at: 800ms, action: jump_sequence, group: extended, to: 4294967236}
  - {at: 800ms, every: 150ms, repeat: 5, action: move}
  - {after: move, delay: 200ms, action: jump_sequence, group: extended, to: 6442450944}
  - {after: move, delay: 200ms, action: move, to: node-1, name: gather}
  # These pass 2^33 in the outage, and the others reach the end of 32 bits in it.
  - {after: gather, delay: 1200ms, action: jump_sequence, group: extended, to: 8589934562}
  - {after: gather, delay: 1300ms, action: kill, process: node-1}
  - {after: kill, action: jump_sequence, group: exhausted, to: 4294967295}
  - {after: kill, action: rebind_nat, group: shared-nat, count: 2}

minimums: {move_count: 70, failed_over_tunnel_count: 14, rekey_count: 2}
