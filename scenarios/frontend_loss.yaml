description: A pool that is full to refusal loses a front end, and keeps every commitment.
duration: 12s
measurement: {from: 4s}

# Every capacity is calibrated.
cluster: {nodes: 8, frontends: 2}

groups:
  # Far more than fit, also on the direct path. Each sends 98% of its commitment both ways.
  - name: offices
    count: 5000
    committed_rate: 1 Mbit/s
    committed_packet_rate: 250
    traffic: {packet_rate: 2450 kpps, arrivals: periodic, sizes: [{min: 500, max: 500}]}

events:
  - {at: 1s, action: kill, role: frontend, probed_tunnels: 20}

minimums:
  refused_tunnel_count: 1
  tunnel_count: 80  # Admission must not pass by refusing what fits.
  min_committed_delivery_ratio: 0.999
maximums:
  loss_ratio: 0.001
  max_outage_ms: 1000
  # A saturated survivor builds a standing queue long before it loses a packet.
  p50_delay_us: 5000
  p99_delay_us: 50000
