description: A node loses two witnesses in turn without controllers and the store.
duration: 2s
cluster: {nodes: 7, controllers: 3, frontends: 2}

# The witnesses hold standbys too, and only controllers name new ones. So no tunnel runs on them.
groups:
  - {name: offices, count: 20, node: node-1, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 400}}
  - {name: neighbors, count: 10, node: node-1, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 100}}

events:
  - {name: kill the controllers, at: 500ms, action: kill, role: controller, select: all}
  - {name: kill the store, after: kill the controllers, action: kill, role: store, select: all}
  - {name: kill a witness, after: kill the store, delay: 1s, action: kill, witness_of: node-1}
  - {name: first replacement, after: kill a witness, action: expect_witnesses}
  - {name: first traffic, after: first replacement, action: expect_traffic}
  - {name: kill another witness, after: first traffic, action: kill, witness_of: node-1}
  - {name: second replacement, after: kill another witness, action: expect_witnesses}
  - {name: second traffic, after: second replacement, action: expect_traffic}
  - {after: second traffic, action: replay}
  - {name: start the store, after: replay, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {after: start the controllers, action: expect_convergence}

minimums: {replayed_packet_count: 20}
