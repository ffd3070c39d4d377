description: >-
  Calibrated members admit 5 Gbit/s each way for one tunnel beside 2,000 small ones. It sends no
  runs, moves 20 times with a 32-packet window, and fails over.
duration: 20s
measurement: {from: 1s, until: 12s}

cluster: {data_path: direct, nodes: 5, frontends: 1}

peers:
  - {name: narrow-window, replay_window: 32, esn: false}

groups:
  - name: data-center
    count: 1
    peer: narrow-window
    committed_rate: 5 Gbit/s
    committed_packet_rate: 447 kpps
    traffic: {shape: bulk, max_run_length: 1, rate: 10 Gbit/s}  # Half in each direction.
  - name: offices
    count: 2000
    committed_rate: 100 kbit/s
    traffic: {shape: mixed, packet_rate: 10 kpps}

events:
  - {at: 1500ms, every: 500ms, repeat: 19, action: move, group: data-center}
  - {at: 11s, action: move, group: data-center, to: node-1, name: last move}
  - {at: 14s, action: kill, process: node-1}

minimums:
  tunnel_count: 2001
  delivered_gbps: 9.99
  min_committed_delivery_ratio: 0.999
  move_count: 20
  failed_over_tunnel_count: 1
