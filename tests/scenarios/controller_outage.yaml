description: A node dies while every controller and store member is dead.
duration: 2s
cluster: {nodes: 5, controllers: 3, frontends: 2}

groups:
  - {name: offices, count: 20, node: node-1, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 400}}
  - {name: neighbors, count: 10, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 100}}

events:
  - {name: kill the controllers, at: 500ms, action: kill, role: controller, select: all}
  - {name: kill the store, after: kill the controllers, action: kill, role: store, select: all}
  - {name: kill the node, after: kill the store, delay: 1s, action: kill, process: node-1}
  - {name: recovery, after: kill the node, action: expect_traffic}
  - {after: recovery, action: replay}
  - {name: start the store, after: replay, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {after: start the controllers, action: expect_convergence}

minimums: {failed_over_tunnel_count: 20, replayed_packet_count: 20}
