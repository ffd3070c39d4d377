description: >-
  One tenant shares 8 Gbit/s between 900 tunnels whose demand shifts, beside a flood and a node's
  death.
duration: 50s
expect_overload: true

cluster: {data_path: direct, nodes: 14, frontends: 1}
generator_threads: 10

groups:
  - name: jivanta
    count: 900
    tenants: 1
    tenant: {committed_rate: 8 Gbit/s, committed_packet_rate: 750 kpps}
    committed_rate: 100 kbit/s
    committed_packet_rate: 10
    traffic: {shape: bulk, rate: 16 Gbit/s, zipf_exponent: 1}  # Half in each direction.
  - name: flood
    count: 1
    node: node-2
    committed_rate: 1 Mbit/s
    traffic: {packet_rate: 200 kpps}  # Never sent. It reserves a generator thread for the flood.

events:
  - {at: 0s, action: set_load, group: flood, factor: 0}
  - {at: 1s, action: flood, group: flood, factor: 2.1, duration: 48s}
  - {at: 10s, every: 10s, repeat: 3, action: shuffle_load, group: jivanta}
  - {at: 15s, action: kill, process: node-1}
  # That node may hold one large tunnel and no other. It returns, and dies with many.
  - {at: 40s, action: restart, process: node-1}
  - {at: 43s, action: move, group: jivanta, count: 64, to: node-1}
  - {after: move, delay: 1100ms, action: kill, process: node-1, name: second kill}

minimums:
  tunnel_count: 901
  min_tenant_delivery_ratio: 0.999
  delivered_gbps: 15.5
  flood_read_ratio: 2
  flood_commitment_ratio: 1
  failed_over_tunnel_count: 50
