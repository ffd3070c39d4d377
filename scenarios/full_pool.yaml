description: >-
  A pool that is full to refusal keeps every commitment through a flood, forged ESP and a node's
  death.
duration: 20s
expect_overload: true
measurement: {from: 4s}

cluster: {nodes: 4, node_cpu_limit: 18%, frontends: 6}
generator_threads: 6

groups:
  - name: flood
    count: 96
    tenants: 1
    node: node-2
    committed_rate: 20 kbit/s
    committed_packet_rate: 20
    traffic: {node_capacities: 3, sizes: [{min: 40, max: 100}]}
  # Far more than fit. Each sends its commitment both ways: 250 packets of 407.5 bytes on average.
  - name: offices
    count: 2000
    committed_rate: 815 kbit/s
    committed_packet_rate: 250
    traffic: {packet_rate: 1 Mpps}

events:
  - {at: 0s, action: set_load, group: flood, factor: 0}
  - {at: 2s, action: set_load, group: flood, factor: 1}
  - {at: 3s, action: forge, group: offices, factor: 1, spoof_peer: true}
  - {after: forge, action: forge, group: offices, count: 50, factor: 1}
  - {at: 8s, action: kill, process: node-1}

minimums:
  refused_tunnel_count: 1
  committed_capacity_ratio: 0.8
  min_committed_delivery_ratio: 0.999
  forged_packet_count: 200000
  failed_over_tunnel_count: 10
  loss_ratio: 0.2  # The flood did overload its node.
