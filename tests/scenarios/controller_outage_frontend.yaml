description: A front end restarts without controllers and the store, and then carries everything.
duration: 2s
cluster: {nodes: 4, controllers: 3, frontends: 2}

groups:
  - {name: offices, count: 20, node: node-1, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 400}}
  - {name: neighbors, count: 10, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 100}}

events:
  - {name: kill the controllers, at: 500ms, action: kill, role: controller, select: all}
  - {name: kill the store, after: kill the controllers, action: kill, role: store, select: all}
  - {name: restart a front end, after: kill the store, delay: 1s, action: kill, process: frontend-1, duration: 500ms}
  - {after: restart a front end, action: expect_frontends}
  - {name: kill the other, after: expect_frontends, action: kill, process: frontend-2}
  - {name: recovery, after: kill the other, action: expect_traffic}
  - {after: recovery, action: replay}
  - {name: start the store, after: replay, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {name: start the front end, after: start the controllers, action: restart, process: frontend-2}
  - {after: start the front end, action: expect_convergence}

minimums: {replayed_packet_count: 20}
