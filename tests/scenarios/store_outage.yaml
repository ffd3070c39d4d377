description: Tunnels rekey, fail over and follow NATs without a store quorum, and their usage is whole afterwards.
duration: 20s
compare_usage: true
cluster: {nodes: 6, controllers: 3, frontends: 2}

peers:
  - &router {name: router, child_lifetime: 2s, ike_lifetime: 5s, liveness_interval: 1s}
  - {<<: *router, name: active, rekey_by: peer}
  - {<<: *router, name: passive, rekey_by: gateway, nat: true}

groups:
  - &offices {name: offices, count: 8, peer: router, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 200}}
  - {<<: *offices, name: branches, peer: active}
  - {<<: *offices, name: homes, peer: passive}

events:
  - {name: kill the quorum, at: 500ms, action: kill, role: store, select: quorum}
  - {name: rekeys, after: kill the quorum, when: {rekey_count: 48}, action: expect_traffic}
  - {after: rekeys, action: expect_refusal}
  - {name: kill a node, after: expect_refusal, action: kill, select: busiest}
  - {name: failover, after: kill a node, action: expect_traffic}
  - {after: failover, action: replay}
  - {name: kill a front end, after: replay, action: kill, process: frontend-1}
  - {name: kill a controller, after: kill a front end, action: kill, process: controller-1}
  - {after: kill a controller, action: rebind_nat, group: homes}
  - {name: recovery, after: rebind_nat, action: expect_traffic}
  - {name: start the store, after: recovery, delay: 5s, action: restart, role: store, select: all}
  - {name: start the front end, after: start the store, action: restart, process: frontend-1}
  - {name: start the controller, after: start the front end, action: restart, process: controller-1}
  - {after: start the controller, action: expect_convergence}

minimums: {rekey_count: 96, failed_over_tunnel_count: 1, replayed_packet_count: 20}
maximums: {missing_usage_packet_count: 0, excess_usage_packet_count: 0}
