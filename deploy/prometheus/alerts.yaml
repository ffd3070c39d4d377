# For one cluster whose processes, store members included, are scraped by the job "ipsecgw".
groups:
  - name: ipsecgw
    rules:
      - alert: IpsecgwNoScheduler
        expr: absent(ipsecgw_controller_is_scheduler == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller runs the scheduler, so changes are refused and no node can join.
      - alert: IpsecgwShardsWithoutController
        expr: sum(ipsecgw_controller_shards) < 256
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some tunnels cannot connect, rekey or get a new standby. Run `ipsecgw cluster show`.
      - alert: IpsecgwStoreWithoutQuorum
        expr: absent(etcd_server_has_leader{job="ipsecgw"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store has no leader. Tunnels still rekey and fail over, but changes are refused. Restart no controller or node. Run `ipsecgw store status`.
      - alert: IpsecgwControllerWithoutStore
        expr: ipsecgw_controller_reaches_store == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The controller refuses changes and sign-ins, and its reads are stale. It could not start again now. Run `ipsecgw cluster show`.
      - alert: IpsecgwGroupWithoutFrontend
        expr: max by (group) (ipsecgw_controller_active_frontends) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No front end of the group can take traffic, or none reaches a controller. Run `ipsecgw cluster show`.
      - alert: IpsecgwTunnelsNotPlaced
        expr: sum(ipsecgw_shard_unconverged_tunnels) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some tunnels are not active on their nodes. Run `ipsecgw node list`.
      - alert: IpsecgwTunnelsWaitToReconnect
        expr: max(ipsecgw_controller_reconnecting_tunnels) > 0
        labels: {severity: critical}
        annotations:
          summary: A restore or repair has discarded the SAs of tunnels that have not reconnected yet. Run `ipsecgw cluster show`.
      - alert: IpsecgwOutsideFault
        expr: max(ipsecgw_controller_outside_faults) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A front end or node lacks a carrier, or does not reach a responder. Run `ipsecgw cluster show`.
      - alert: IpsecgwCapacityLow
        expr: max by (resource, group) (ipsecgw_scheduler_committed_utilization) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 90% of the capacity is sold, so admission will soon refuse tunnels. Run `ipsecgw cluster capacity`.
      - alert: IpsecgwProcessDown
        expr: up{job="ipsecgw"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The process does not answer.
      - alert: IpsecgwFrontendUnhealthy
        expr: ipsecgw_frontend_health == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A health check of the front end fails.
      - alert: IpsecgwMemberEvictedRepeatedly
        expr: max by (member) (increase(ipsecgw_evictions_total[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: The member keeps failing. Check its CPU time and its links.
      - alert: IpsecgwBuffersOverflow
        expr: rate(ipsecgw_dropped_packets_total{reason=~".*_full"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The process loses packets in a full buffer, so commitments are at risk.
      - alert: IpsecgwControllerOverloaded
        expr: sum by (instance) (rate(ipsecgw_controller_dropped_messages_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controller sheds IKE messages or API changes. Add controllers.
      - alert: IpsecgwLedgerRetransmits
        expr: >
          rate(ipsecgw_ledger_resent_datagrams_total[2m])
          > 0.2 * rate(ipsecgw_ledger_sent_datagrams_total[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A witness of the node is slow, or the internal network loses packets.
      - alert: IpsecgwLinkBelowUnderlayMtu
        expr: rate(ipsecgw_dropped_packets_total{reason="above_link_mtu"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The machine's link toward the VTEPs has an MTU below underlay_mtu, so it drops large packets.
      - alert: IpsecgwDamagedRecords
        expr: ipsecgw_controller_damaged_records > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The controller cannot read some stored records. Its log names them.
      - alert: IpsecgwStoreFull
        expr: >
          etcd_mvcc_db_total_size_in_bytes{job="ipsecgw"} > 0.95 * etcd_server_quota_backend_bytes
        labels: {severity: critical}
        annotations:
          summary: A full store refuses changes and sign-ins, so laptops cannot connect. Run `ipsecgw store repair`.
      - alert: IpsecgwStoreNearQuota
        expr: >
          etcd_mvcc_db_total_size_in_bytes{job="ipsecgw"} > 0.8 * etcd_server_quota_backend_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A full store refuses writes. Run `ipsecgw store repair`.
