description: Whole cores on the direct path are full to refusal, and keep P5 through a node's death.
duration: 12s
expect_overload: true

cluster: {data_path: direct, nodes: 4, frontends: 1}

groups:
  # Far more than fit. Each sends its commitment both ways: 500 packets of 407.5 bytes on average.
  - name: offices
    count: 2000
    committed_rate: 1630 kbit/s
    committed_packet_rate: 500
    traffic: {packet_rate: 2 Mpps}

events:
  - {at: 4s, action: kill, process: node-1}

minimums:
  refused_tunnel_count: 1
  min_committed_delivery_ratio: 0.999
  failed_over_tunnel_count: 10
