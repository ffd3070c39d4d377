# Attempts to break the features of 0.5.0

A language model that wrote none of the code used local clusters with strongSwan 5 and 6, BIRD, FRR and FreeRADIUS, as the manual describes. Each case ran once or twice.

## Bugs that were fixed

| Symptom | Cause | Fix |
|---|---|---|
| A laptop showed `coverage: full` while nothing passed, after its group's routes were replaced | Sessions never computed their missing selectors | They do, like tunnels |
| `cluster capacity` offered 320 Mbit/s at a `committed_utilization` of 0.88, while the largest admissible tunnel had 549 kbit/s. So `IpsecgwCapacityLow` did not fire | It assumed a failure reserve of one domain. The fallbacks of large tunnels are uneven, and reserve more | It also subtracts the reserves that exist |
| During a store outage, a tunnel whose standby died got no new one until its next rekey. `ipsecgw-sim store-outage --seconds 7200` failed on seed 0, while the short seeds rekey every few seconds | Only the scheduler's new assignment made a shard visit such a tunnel | Two seconds after a node's failure, each shard looks for failed standbys. An index by standby would do so at once, but would compete with the failovers and the scheduler's choice |
| During a store outage, `cluster show` said that a controller cannot restart | The text predated that ability | Corrected |

For the capacity, model pools of 3 to 20 nodes were filled with random large tunnels, and then with small ones until admission refused. The table has the worst cases.

| Reserves that the report counts | `free_rate` above what was then sold, as a share of the pool | `committed_utilization` of a pool that refuses |
|---|---|---|
| One failure domain | 23.5% | Not recorded |
| Each node's | 23.2% | 0.768 |
| Each node's and each worker's (chosen) | 7.7% | 0.995 |

The rest is reserve that the further tunnels add. Admitting them on a copy of the pool would be exact, but needs thousands of placements on the scheduler's thread for each scrape.

## What held

- ML-KEM with a PPK through changes of both settings, a store outage with each controller restarted, the loss of a zone and then a node without the store, and a crash with an outdated record.
- Reset and disable: with BGP, on DPDK, with a device that ignores the DELETE, 15 in a row, and across restores. The connection log matched.
- `largest_tunnel_rate` was admitted, and 3% more refused, in zones, racks, on limited links and beside a shared commitment.
- Variants of apply files, an inventory and two scenarios, as editors save them. None was misread, and each refusal named its cause.

## Surprises that remain

- A RADIUS Disconnect-Request during a store outage gets a NAK, and can still end the session when the store returns. An API request with status 503 behaves alike.
- The tunnels of a suspended network show `up`, since their devices are connected. `tunnel diagnose` names the cause.
- If a node that was drained for loss is stopped, its drain ends. `is_ready` then waits for it as after an `undrain`, and names `cluster forget`.

The autoscaler's forecast and the locking of DPDK's steering threads were only read. No IKE request was replayed.
