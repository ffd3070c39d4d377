description: Faults are injected without the API. The store and the controllers return, and usage is whole.
duration: 2s
compare_usage: true
cluster: {nodes: 5, controllers: 3}

groups:
  - {name: offices, count: 20, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 400}}

events:
  - {name: kill the quorum, at: 500ms, action: kill, role: store, select: quorum}
  - {name: kill the controllers, after: kill the quorum, action: kill, role: controller, select: all}
  - {after: kill the controllers, action: expect_refusal}
  - {after: expect_refusal, action: expect_frontends}
  - {after: expect_frontends, action: expect_traffic}
  - {name: start the store, after: expect_traffic, action: restart, role: store, select: all}
  - {name: start the controllers, after: start the store, action: restart, role: controller, select: all}
  - {after: start the controllers, action: expect_convergence}

minimums: {refused_change_count: 1, usage_ratio: 1}
maximums: {missing_usage_packet_count: 0, excess_usage_packet_count: 0}
