description: >-
  One VTEP floods at twice what the front ends can read, and every tenant keeps its commitment.
duration: 12s
expect_overload: true

# The relay must read a flood to drop it. This also runs with --data-path dpdk.
cluster: {data_path: direct}

groups:
  - name: flood
    count: 1
    node: node-1
    committed_rate: 1 Mbit/s
  # Each tunnel below sends its commitment both ways, in packets of 407.5 bytes on average.
  - name: same_node
    count: 1
    node: node-1
    committed_rate: 32.6 Mbit/s
    committed_packet_rate: 10 kpps
    traffic: {packet_rate: 20 kpps}
  - name: offices
    count: 40
    committed_rate: 815 kbit/s
    committed_packet_rate: 250
    traffic: {packet_rate: 20 kpps}

events:
  # The second flood starts after the front ends have forgotten the first. On DPDK, each sender
  # also copies its packets into the front end's rings.
  - {at: 1s, every: 6s, repeat: 2, action: flood, group: flood, factor: 2.1, duration: 4s, threads: 14}

minimums:
  tunnel_count: 42
  flood_read_ratio: 2
  flood_commitment_ratio: 1
  min_committed_delivery_ratio: 0.999
maximums:
  false_eviction_count: 0
