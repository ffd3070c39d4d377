description: A zone goes silent during rekeys, another node then dies, and the zone returns.
duration: 2s
cluster: {zones: 3, nodes: 9, controllers: 3, frontends: 3}

groups:
  - {name: offices, count: 45, committed_rate: 2M, traffic: {shape: mixed, packet_rate: 600}}

events:
  - {at: 200ms, every: 50ms, action: rekey, count: 2}
  - {name: lose the zone, at: 1s, action: pause, role: controller, select: leader, whole_domain: true}
  - {name: zone failover, after: lose the zone, action: expect_traffic}
  - {after: zone failover, action: expect_witnesses}
  - {name: kill a node, after: expect_witnesses, action: kill, select: busiest}
  - {name: node failover, after: kill a node, action: expect_traffic}
  - {after: node failover, action: replay}
  - {name: return the zone, after: replay, action: resume, role: any, select: all}
  - {after: return the zone, action: expect_convergence}

minimums: {failed_leader_count: 1, failed_over_tunnel_count: 10, rekey_count: 20, replayed_packet_count: 20}
