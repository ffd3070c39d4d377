# Figures of earlier releases

`docs/results.md` has only figures of the current release. These were measured on releases 0.2.0 to 0.4.0, and no other entry has them. The packet efficiency of 0.2.0 and 0.3.0 is in
[Comparing gateways on veth](benchmark-method.md#the-runs-for-release-030). Unless a section says otherwise, every process ran on one VM with 32 vCPUs, and each figure is from one run.

## Faults and isolation

These are from 0.3.0 and 0.4.0, and ran three times each on the direct path, unless a row says otherwise.

| Name | Conditions | Result |
|---|---|---|
| `silent_node` | A node with 2,000 tunnels goes silent | Outage of 177 to 184 ms |
| `node_death` | A node dies with 2,200 tunnels | Outage of 180 to 181 ms |
| `calibrated_node_death` | The same on calibrated nodes with ten workers each, on each path | Outage of 179 to 180 ms, and 35 to 42 ms on the relay |
| `crashed_node` | The process of a node with 2,000 tunnels dies | Outage of 126 to 141 ms, and 36 ms in one run on the relay |
| `rack_loss` | A failure domain with 20,000 busy tunnels goes silent | Outage of 286 to 301 ms |
| `machine_loss` | A machine dies with 2,200 tunnels, the scheduler, the store's leader and two of eight front ends, under 205,000 packets/s | Outage of 0.47 to 0.76 s |
| `site_partition` | 15,000 tunnels in three sites. Two sites lose their link, and later the controllers are cut off during a drain | Outage of 1.12 to 1.25 s, and then none |
| `fast_move` | A tunnel with 1 Gbit/s each way and a 32-packet window moves 60 times | No packet lost |
| `chaos` | Random faults for 280 s, with 400 tunnels and 100,000 packets/s. One run | **Fails** P4: the worst throughput in 1,670 moves is 89%, with no loss. The worst outage is 1.28 s |
| `noisy_neighbor` | One VTEP floods the front ends | Every committed packet is delivered, with a p99 delay of 11 to 14 ms. One of seven earlier runs on the direct path **failed** with 98.8% |
| `frontend_loss` | A pool that is full to refusal loses one of two front ends. Four runs on each path | Every commitment is kept after an outage of 0.25 to 0.30 s on the relay, and none on the direct path. One run of each admitted 107 and 2,233 tunnels |
| `test_noisy_neighbor` | TCP through strongSwan and the relay with a 30 ms round trip and 100 Mbit/s committed, beside a flood of 350,000 packets/s. strongSwan's receive buffer is enlarged | 170 to 414 Mbit/s |
| `test_interrupted_handshake` | A controller dies between IKE_SA_INIT and IKE_AUTH, on the relay | strongSwan connects after 4.2 s |

On 14 separate VMs with 16,000 packets/s, the direct path lost no packet in moves, and a destroyed machine cost 194 to 231 ms in three runs.
The median delay was 3.1 to 4.1 ms there, on links with a round trip of at least 2 ms.

*The following were measured on release 0.2.0.*

| Scenario | Conditions | Result |
|---|---|---|
| `full_pool` | Four full nodes, each limited to 18% of a core, get a flood and forged ESP, and one dies. Three runs on each path | Outage of 0.10 to 0.22 s. Outside it, every commitment is kept |

## Loss of a front end

The figure is the longest gap in 200 pings a second through strongSwan, and the worst of two to four runs of `tests/test_frontend_loss.py` on a busy machine.
With keepalived, the timing of its checks can add up to a second. *All rows but the last were measured on release 0.2.0.*

| The front end that has the traffic | Another on the same machine | keepalived between machines |
|---|---|---|
| Is killed | 0.02 s | 0.99 s |
| Is paused | 1.30 s | 1.29 s |
| Is cut off from the nodes | 0.70 s | 1.60 s |
| Drops everything on one outside link | | 1.69 s |

## Admitted capacity

In `frontend_loss`, two relay front ends admitted 203 to 223 Mbit/s of commitments with 500-byte packets, in three starts on an idle Xeon VM.
One start on an idle EPYC VM admitted 110 Mbit/s.

## Separate machines

*Measured on release 0.2.0, which had only the relay.*

Each process had its own VM: one vCPU for a node, and 2 to 8 for the others. Links carried 100 to 300 Mbit/s per machine with a round trip of 2 ms or more,
and `capacity` was set to match. `batch_interval` and `ledger_interval` were 1 ms. Each tunnel committed only 2 packets/s. Traffic was mixed,
with ten times the hourly rate of rekeys. Outages are judged against the [network's own delay](../docs/load-testing.md#a-deployed-cluster).

| Nodes | 10 | 102 | 400 |
|---|---|---|---|
| Tunnels | 2,000 | 15,000 | 60,000 |
| Offered packets/s | 10,000 | 60,000 | 200,000 |
| Controllers; groups × front ends | 3; 1×2 | 3; 4×2 | 5; 8×3 |
| p99.9 delay without faults | 41 ms | 46 ms | 75 ms |
| Outage: a node is destroyed | 495 ms | 461 ms | 463 ms |
| Outage: a node is cut off | 472 ms | 391 ms | 374 ms |
| Outage: a front end loses power | 612 ms | 470 ms | 1,622 ms |
| Drain | 2 nodes, 0.4 s | 50 nodes, 2.3 s | 50 nodes, 2.6 s |

Every promise held. Neither the drains nor a power loss of the whole store lost a packet. With only two front ends per group, the largest run violated P3 and P5, because
their `capacity` was set above what the survivor's link carried. Throughput grew in proportion from 1 to 4 groups, and from 4 to 16 nodes.

## One machine

`full_scale` runs 60,000 tunnels on 400 node processes, with over 200,000 packets/s. About 90% of the traffic is on three nodes, and capacities are set by hand.
With release 0.3.0 on the direct path, P1 to P6 held in four runs on a 32-vCPU VM. Two later runs on another VM had outages of 2.4 and 2.6 s after the scheduler's kill, and a third one of 2.96 s for a node that died while 48,479 devices reconnected.
The drain now waits for stored counts, and took 40 s in one run.
On the relay, it often **fails** P4: the worst throughput of a move was 79 to 91%.

| Figure | Four runs of 0.3.0 on the direct path |
|---|---|
| Outage: a node with 2,000 tunnels is killed | 149 to 290 ms, and once 1.8 s |
| Outage: the scheduler's controller is killed | 0.26 to 1.8 s |
| Moves | No loss; worst throughput 94.8%; p99 pause 4.2 to 5.3 ms |
| Drain of 50 nodes | 7.4 to 11.6 s |
| Handshakes per second | 1,000 to 1,200. With 30 nodes and no traffic, 4,500 to 5,100 |
| An idle node, in the last run | 7.4 MiB, without its receive rings |
| Memory per tunnel, in the last run | 20 KiB on nodes (39 KiB at peak), and 14.7 KiB on each controller |
| etcd's file, after the last run | 526 MiB |

After a crash of the whole cluster with 60,000 tunnels on 30 nodes, 90% of the traffic was back 24 s after the controllers started, and every tunnel after 49 s (one run).

`ipsecgw-sim scale` simulates 250,000 tunnels on 1,000 nodes. P1, P2, P3 and P6 held. Work takes no time there, so it cannot show a saturated controller or store.

## Packet efficiency

`single_tunnel` **fails** P4 and P5, because its worker saturates. One moving tunnel delivers 8.3 to 9.5 Gbit/s of the 10 offered on the direct path, and 7.6 on the relay.

## Autoscaling

*Measured on release 0.2.0.*

In `daily_cycle`, the pool followed a fivefold swing between 5 and 23 nodes, at 1.19 times the least possible node-seconds. In `retail_sale`, it grew from 4 to 8 nodes
while one tenant rose to 8.1 Gbit/s. Neither lost a packet.

`ipsecgw-replay --plot docs/pool-week.svg` runs a synthetic week of 60,000 tunnels through the scheduler on virtual time. The peak is 500 Gbit/s, five times the
night load. Nodes carry 750 Mbit/s each way and take 3 min to start. Load is sampled every 5 min, so shorter bursts are not modeled.

The pool had 81 to 403 nodes, and used 57% fewer node-hours than one fixed at the peak. No committed traffic exceeded a worker's capacity.
That saving includes steering if the front ends run on the nodes' machines. Fixed front ends need three eighths of the [cores at the peak](../docs/capacity.md#sizing), which leaves 36%.

## API and store

*Measured on release 0.2.0.*

The API figures are the p99 of 300 calls from one client, with 60,000 unconnected tunnels on 16 busy cores (`PYTHONPATH=tests python3 -m bench.api_latency`).
The store figures are from a default local cluster with 5,000 tunnels and 20,000 packets/s on 14 busy cores.

| Operation | Time |
|---|---|
| Read one resource | 6 ms |
| Create, update or delete one | 13 ms |
| Move a tunnel | 22 ms |
| List 1,000 tunnels | 35 ms |
| The next change after the store's leader is killed | 0.5 s |
| A store member with an empty disk votes again | 1.6-1.9 s |
| All traffic is back after every process was killed and restarted | 8 s |
