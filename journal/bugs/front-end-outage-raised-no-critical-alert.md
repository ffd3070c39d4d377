# A total outage of the front ends raised no critical alert

**Found by** independent model testers of the operator's tools, with a real Prometheus and browser.

| How it showed | Cause | Fix |
|---|---|---|
| With every front end killed, only the warning `IpsecgwProcessDown` fired | No metric or rule covered a group without front ends | Controllers export `ipsecgw_controller_active_frontends`, and `IpsecgwGroupWithoutFrontend` fires when none counts any |
| With BGP, front ends that lost their routers raised no alert at all | `ipsecgw_frontend_health` did not include the routers | It has the check `routers` |
| The dashboard called that outage "Degraded" | It counted withdrawn front ends | It needs an active one |
| `IpsecgwStoreFull` said that failovers stop | The text was older than the fix of that | It names what still fails |

A rule on the front ends' own metrics needs no new one, but they have no label for the group, so it would miss the loss of one group among several.
A group without front ends has a sample only while a network uses it, so a retired group raises no alert.

**Tests.** `test_alert_rules_fire_only_in_faults`, `test_group_that_carries_no_traffic_exports_zero_active_frontends` and `test_cluster_whose_front_end_has_no_router_is_down`.

**Regression.** An independent model tester of this fix created a network without tunnels in a group without front ends, and got the critical alert. A group now has a zero sample only if it has a tunnel or an endpoint (`test_group_without_tunnels_exports_no_count_of_frontends`).
