description: A tenant keeps a shared commitment on flooded nodes while its demand shifts.
duration: 8s
expect_overload: true
# The overrides keep the committed traffic within what two cores can generate.
cluster: {nodes: 2, controllers: 1, frontends: 1, node_cpu_limit: 5%, node_rate: 10M,
          node_packet_rate: 1M, failure_timeout: 1s, frontend_rate: 10G, frontend_packet_rate: 1M}

groups:
  - {name: flood, count: 60, tenants: 60, committed_rate: 50k, committed_packet_rate: 50,
     traffic: {packet_rate: 250k, sizes: [{min: 64, max: 64}], max_run_length: 44}}
  - {name: stores, count: 20, tenants: 1, committed_rate: 10k, tenant: {committed_rate: 5M},
     traffic: {rate: 8M, zipf_exponent: 3}}

events:
  - {at: 4s, action: shuffle_load, group: stores}

minimums: {min_tenant_delivery_ratio: 0.999, loss_ratio: 0.1}
