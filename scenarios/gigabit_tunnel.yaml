description: >-
  A calibrated direct cluster admits 1 Gbit/s with the default packet rate, and delivers it
  through a node's death.
duration: 8s
measurement: {from: 1s, until: 4s}

cluster: {data_path: direct, nodes: 4, frontends: 1}

groups:
  - name: data-center
    count: 1
    node: node-1
    committed_rate: 1 Gbit/s
    traffic: {shape: bulk, rate: 1990 Mbit/s}  # Half in each direction.

events:
  - {at: 5s, action: kill, process: node-1}

minimums:
  tunnel_count: 1
  delivered_gbps: 1.98
  min_committed_delivery_ratio: 0.999
  failed_over_tunnel_count: 1
