description: AES-CBC packets, which a node verifies in batches, wait for the end of repeated moves.
duration: 3s
cluster: {nodes: 4, controllers: 1, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}

peers:
  - {name: cbc, cipher: aes256, hash: sha256}

groups:
  - {name: offices, peer: cbc, count: 16, committed_rate: 4M, traffic: {packet_rate: 4000}}

events:
  - {at: 200ms, every: 300ms, repeat: 6, action: move}

minimums: {move_count: 96}
maximums: {move_lost_packet_count: 0}
