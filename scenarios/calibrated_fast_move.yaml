description: The traffic and moves of fast_move, on nodes with their calibrated capacity.
duration: 15s
measurement: {from: 1s}

# A calibrated front end does not count on the runs that this tunnel sends.
cluster: {nodes: 4, frontends: 2, frontend_rate: 10G, frontend_packet_rate: 1M}

peers:
  - name: narrow-window
    replay_window: 32
    esn: false
    child_lifetime: 3s
    ike_lifetime: 7s

groups:
  - name: data-center
    count: 1
    peer: narrow-window
    committed_rate: 1100 Mbit/s
    committed_packet_rate: 100 kpps
    traffic: {shape: bulk, rate: 2040 Mbit/s}
  - name: offices
    count: 200
    committed_rate: 2 Mbit/s
    traffic: {shape: mixed, packet_rate: 5 kpps}

events:
  - {at: 1500ms, every: 207ms, repeat: 55, action: move, group: data-center}
  - {after: move, delay: 207ms, every: 207ms, repeat: 5, action: move, group: data-center,
     with_rekey: true, name: move during a rekey}

minimums:
  move_count: 50
  delivered_gbps: 2
  rekey_count: 5
