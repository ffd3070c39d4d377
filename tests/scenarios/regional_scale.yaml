description: Offices and laptops through sign-ins, a mass reconnection, a drain, restarts and a crash.
duration: 1s
cluster: {nodes: 6, controllers: 3, frontends: 2}

peers:
  - {name: laptop, liveness_interval: 2s, nat: true}

groups:
  - {name: chain, count: 20, tenants: 1, tunnels_per_network: 20, committed_rate: 1M,
     traffic: {shape: mixed, packet_rate: 200}}
  - {name: laptops, device: laptop, count: 40, tenants: 2, peer: laptop, open: false, committed_rate: 500k,
     traffic: {shape: mixed, packet_rate: 200}}

events:
  - {name: sign-ins, at: 0s, action: open, rate: 100}
  - {after: sign-ins, action: rekey, group: laptops, count: 10}
  - {after: rekey, action: move, group: laptops, count: 5}
  - {after: move, action: measure_lists}
  - {name: wave, after: measure_lists, action: restart_peer, rate: 200}
  - {name: rest, after: wave, action: measure_controllers, duration: 500ms}
  - {name: changes, after: wave, every: 100ms, until: return, action: change}
  - {after: rest, action: drain, select: busiest}
  - {name: takeover, after: drain, action: kill, role: controller, select: leader}
  - {after: takeover, action: measure_recovery}
  - {name: rest of two, after: measure_recovery, action: measure_controllers, duration: 500ms}
  - {name: return, after: rest of two, action: restart, role: controller, select: stopped, wait: true}
  - {after: changes, action: crash, timeout: 150s}
  - {after: crash, action: expect_convergence}

minimums:
  tunnel_count: 60
  sign_in_count: 40
  reconnection_count: 60
  rekey_count: 10
  move_count: 5
  change_count: 2
  list_page_count: 29
  max_controller_restart_ms: 1
  max_crash_recovery_ms: 1
  controller_mib: 1
  controller_memory_ratio: 0.1
