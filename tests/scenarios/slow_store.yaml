description: A node dies while the store's fsync takes longer than the run, so the failover cannot have waited for it.
duration: 2s
cluster: {nodes: 5, controllers: 3}

groups:
  - {name: offices, count: 20, node: node-1, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 400}}

events:
  - {at: 500ms, action: slow_disk, role: store, select: all, sync_time: 1min}
  - {after: slow_disk, delay: 500ms, action: kill, process: node-1}
  - {after: kill, action: expect_traffic}
  - {after: expect_traffic, action: replay}

minimums: {failed_over_tunnel_count: 20, replayed_packet_count: 20}
