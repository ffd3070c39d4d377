description: 150,000 tunnels and 250,000 laptops in one cluster, through a Monday morning and the loss of each role.
duration: 10s
measurement: {from: 2s, until: 10s}

# The nodes share the cores that each would count as its own, and most devices send far less than
# their commitment, so the capacities are set rather than calibrated.
cluster: {nodes: 104, nodes_per_failure_domain: 4, node_rate: 10G, node_packet_rate: 2500k,
          frontends: 4, frontend_rate: 400G, frontend_packet_rate: 100M, controllers: 6}
generator_threads: 6

peers:
  - {name: office, liveness_interval: 10s}
  - {name: laptop, liveness_interval: 10s, nat: true}

groups:
  - {name: chain, count: 35000, tenants: 1, tunnels_per_network: 35000, peer: office,
     committed_rate: 1 Mbit/s, traffic: {shape: mixed, packet_rate: 5 kpps}}
  - {name: offices, count: 115000, tenants: 28750, peer: office,
     committed_rate: 1 Mbit/s, traffic: {shape: mixed, packet_rate: 15 kpps}}
  - {name: enterprise, device: laptop, count: 100000, tenants: 1, peer: laptop, open: false,
     committed_rate: 500 kbit/s, traffic: {shape: mixed, packet_rate: 8 kpps}}
  - {name: laptops, device: laptop, count: 150000, tenants: 1500, peer: laptop, open: false,
     committed_rate: 500 kbit/s, traffic: {shape: mixed, packet_rate: 12 kpps}}

events:
  # The run is shorter than a child SA's lifetime. 400,000 devices that rekey hourly do so 111 times a second.
  - {at: 0s, every: 1s, until: crash, action: rekey, count: 111}

  # The measured sign-ins are the last ones, when the cluster is fullest.
  - {name: fill, at: 0s, action: open, count: 200000}
  - {name: sign-ins, after: fill, action: open, rate: 1100}

  - {name: rest, after: sign-ins, delay: 10s, action: measure_controllers, duration: 10s}
  - {name: lists, after: rest, action: measure_lists}

  - {name: halve, after: lists, action: kill, role: controller, count: 3, probed_tunnels: 200}
  - {name: halved, after: halve, action: measure_recovery}
  - {name: rest of three, after: halved, delay: 10s, action: measure_controllers, duration: 10s}
  - {name: return, after: rest of three, action: restart, role: controller, select: stopped, wait: true}

  # Every device restarts, and a node dies meanwhile.
  - {name: wave, after: return, delay: 5s, action: restart_peer, rate: 2200}
  - {name: node death, after: return, delay: 10s, action: kill, probed_tunnels: 500}

  - {name: changes, after: wave, delay: 5s, every: 20ms, until: drain, action: change}
  - {name: takeover, after: wave, delay: 6s, action: kill, role: controller, select: leader,
     probed_tunnels: 200, max_interruption: 0s}
  - {name: taken over, after: takeover, action: measure_recovery}
  - {name: controller, after: taken over, delay: 2s, action: restart, role: controller, select: stopped, wait: true}
  - {name: front end, after: controller, delay: 2s, action: restart, role: frontend, wait: true, probed_tunnels: 200}
  - {name: drain, after: front end, delay: 5s, action: drain, count: 13, timeout: 5min}

  - {name: crash, after: drain, delay: 5s, action: crash}

minimums:
  tunnel_count: 400000
  max_node_count: 100
  sign_in_count: 50000
  sign_ins_per_second: 1000
  reconnection_count: 400000
  reconnections_per_second: 2000
  failed_over_tunnel_count: 1000
  failed_leader_count: 1
  move_count: 25000
maximums:
  p99_sign_in_ms: 3000
  max_outage_ms: 3000
  collateral_lost_packet_count: 0
  false_eviction_count: 0
  max_change_ms: 3000
  max_controller_restart_ms: 30000
  max_frontend_restart_ms: 5000
  max_drain_ms: 60000
  max_crash_recovery_ms: 200000
  max_controller_thread_utilization: 0.3
  max_list_page_ms: 200
  controller_cpu_ratio: 0.85
  controller_memory_ratio: 0.85
