description: A node with 2,000 tunnels dies and is replaced, and its tunnels return without loss.
duration: 25s

# The autoscaler starts the node again.
cluster: {nodes: 4, min_nodes: 4, max_nodes: 4, frontends: 3}

groups:
  - name: offices
    count: 8000
    committed_rate: 8 kbit/s
    traffic: {packet_rate: 16 kpps, arrivals: periodic}
  - name: data-centers  # Fast enough for their throughput in 100 ms to count.
    count: 8
    tenants: 1
    committed_rate: 8 Mbit/s
    traffic: {packet_rate: 24 kpps}

events:
  - {at: 1s, action: kill, process: node-1, probed_tunnels: 100}

# Failovers count as moves too.
minimums: {failed_over_tunnel_count: 1500, move_count: 3200, min_move_throughput_ratio: 0.9}
maximums: {refused_tunnel_count: 0}
