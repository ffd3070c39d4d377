description: A small full pool keeps its commitments through a flood, forged ESP and a node's death.
duration: 6s
expect_overload: true
measurement: {from: 1s}
# The overrides keep the committed traffic within what two cores can generate.
cluster: {nodes: 4, controllers: 1, frontends: 1, node_cpu_limit: 5%, node_rate: 5M,
          node_packet_rate: 1M, failure_timeout: 1s, frontend_rate: 10G, frontend_packet_rate: 1M}

groups:
  - {name: flood, count: 4, tenants: 1, node: node-2, committed_rate: 50k, committed_packet_rate: 50,
     traffic: {packet_rate: 150k, sizes: [{min: 64, max: 64}], max_run_length: 44}}
  - {name: offices, count: 150, committed_rate: 163k, committed_packet_rate: 50,
     traffic: {packet_rate: 15k}}

events:
  - {at: 500ms, action: forge, group: offices, count: 20, factor: 1, spoof_peer: true}
  - {after: forge, action: forge, group: offices, count: 5, factor: 10}
  - {at: 2s, action: kill, process: node-1}

minimums: {refused_tunnel_count: 1, forged_packet_count: 5000, failed_over_tunnel_count: 5,
           min_committed_delivery_ratio: 0.999, loss_ratio: 0.1}
