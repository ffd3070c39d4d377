# For `promtool test rules`: ten healthy minutes, and then every fault at once.
rule_files: [../deploy/prometheus/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: ipsecgw_controller_is_scheduler, values: 1+0x10 0+0x10}
      - {series: ipsecgw_controller_reaches_store, values: 1+0x10 0+0x10}
      - {series: ipsecgw_controller_shards, values: 256+0x10 200+0x10}
      - {series: 'etcd_server_has_leader{job="ipsecgw"}', values: 1+0x10 0+0x10}
      - {series: 'ipsecgw_controller_active_frontends{group="a"}', values: 2+0x10 0+0x10}
      - {series: ipsecgw_controller_outside_faults, values: 0+0x10 1+0x10}
      - {series: ipsecgw_shard_unconverged_tunnels, values: 0+0x8 5+0x12}
      - {series: ipsecgw_controller_reconnecting_tunnels, values: 0+0x10 3+0x10}
      - {series: 'up{job="ipsecgw"}', values: 1+0x10 0+0x10}
      - {series: 'ipsecgw_frontend_health{check="all_nodes"}', values: 1+0x10 0+0x10}
      - {series: 'ipsecgw_evictions_total{member="a"}', values: 0+0x4 1+0x5 2+1x10}
      - {series: 'ipsecgw_dropped_packets_total{reason="replayed"}', values: 0+600x21}
      - {series: 'ipsecgw_dropped_packets_total{reason="send_buffer_full"}', values: 0+0x10 0+600x10}
      - {series: ipsecgw_controller_dropped_messages_total, values: 0+0x10 0+1x10}
      - {series: 'ipsecgw_scheduler_committed_utilization{resource="nodes"}', values: 0.9+0x10 0.91+0x10}
      - {series: ipsecgw_ledger_sent_datagrams_total, values: 0+1000x21}
      - {series: ipsecgw_ledger_resent_datagrams_total, values: 0+10x10 110+300x10}
      - {series: 'etcd_server_quota_backend_bytes{job="ipsecgw"}', values: 100+0x21}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="ipsecgw"}', values: 50+0x10 99+0x10}
    promql_expr_test:
      - {eval_time: 10m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 20m
        expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        exp_samples: [{labels: '{}', value: 17}]
  - name: 90% of the store's quota raises the warning without the critical alert
    interval: 1m
    input_series:
      - {series: 'etcd_server_quota_backend_bytes{job="ipsecgw"}', values: 100+0x10}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="ipsecgw"}', values: 90+0x10}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname, alertstate, severity) (ALERTS{alertname=~"IpsecgwStore(Full|NearQuota)"})
        exp_samples:
          - {labels: '{alertname="IpsecgwStoreNearQuota", alertstate="firing", severity="warning"}', value: 1}
  - name: only a group in which no controller counts a front end raises the critical alert
    interval: 1m
    input_series:
      - {series: 'ipsecgw_controller_active_frontends{group="a", instance="1"}', values: 0+0x5}
      - {series: 'ipsecgw_controller_active_frontends{group="a", instance="2"}', values: 0+0x5}
      - {series: 'ipsecgw_controller_active_frontends{group="b", instance="1"}', values: 0+0x5}
      - {series: 'ipsecgw_controller_active_frontends{group="b", instance="2"}', values: 1+0x5}
    promql_expr_test:
      - eval_time: 2m
        expr: count by (group, alertstate, severity) (ALERTS{alertname="IpsecgwGroupWithoutFrontend"})
        exp_samples: [{labels: '{group="a", alertstate="firing", severity="critical"}', value: 1}]
