description: One tunnel carries 10 Gbit/s of bulk traffic while it moves once a second.
duration: 12s
measurement: {from: 1s}

# A calibrated member does not count on the runs that this tunnel sends.
cluster: {nodes: 4, frontends: 2, frontend_rate: 20G, frontend_packet_rate: 2M,
          node_rate: 20G, node_packet_rate: 2M}

groups:
  - name: data-center
    count: 1
    committed_rate: 5500 Mbit/s
    committed_packet_rate: 500 kpps
    traffic: {shape: bulk, rate: 10100 Mbit/s}

events:
  - {at: 1500ms, every: 1s, repeat: 10, action: move}

minimums:
  move_count: 10
  delivered_gbps: 10
