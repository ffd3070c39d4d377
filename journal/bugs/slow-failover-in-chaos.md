# A failover of over 3 s in `chaos`

**Found by** `ipsecgw-load run scenarios/chaos.yaml --data-path dpdk --seed 1898181040`, which violated P3 in two runs on an idle machine.

**How it showed.** One run had an outage of 4.1 s at the fault "machine cut off", 4.3 s after a node's restart. The other had 4.7 s, 50 renegotiations and 90.8% of one commitment, and kept no log.
On the direct path the same seed ended early, because a front end killed a sibling while the cluster was starved.

## A front end returned with an old table

**Cause.** The failover took 0.5 s. The outage was a second loss, after the partition of 3.5 s had ended, and every data path had it.
The nodes answer a front end's probes at once, but a TCP connection resumes only at its next retransmission, up to a second later. So the front end heard only the controller on its own machine,
took that table for current, and opened its edge. It lost the packets of each tunnel that had moved during the partition. The restarted node mattered because tunnels were probably moving back to it.
An [earlier fix](../bugs-found-by-chaos.md) compared the table with the revision of a newly heard controller, and so did nothing until one was heard.

**Fix.** A controller's rank, which its heartbeats already had, now also shows whether it is connected to most controllers. After a front end has missed most nodes, its table is current only
once its publisher reaches the store, or reaches most controllers and lacks no known write. After `reconnection_timeout`, any publisher suffices. The edge and the check `most_nodes` both wait for that.

| Rule that was not built | Why |
|---|---|
| Wait for the store alone | During a store outage, a brief loss of all links would withdraw every machine's addresses for 5 s |
| Wait until the front end hears most controllers | Its publisher may reconnect later, and the first heartbeat on a resumed connection is an old one |

**Measured.** A scenario with the cluster of `chaos` and light traffic cut off a controller's machine for 3.5 s, and moved 20 tunnels meanwhile. The machine was busy.

| Build and path | Partitions with an outage over 3 s | Worst outage |
|---|---|---|
| Before, relay | 7 of 12 | 4.74 s, and 97.3% of one commitment |
| After, relay | 0 of 12 | 0.55 s |
| After, direct | 0 of 12 | 0.47 s |
| After, DPDK | 0 of 12 | 0.95 s |

**Limits.** A controller notices the loss of the store after 1.2 s, so a front end can still return early from a shorter partition. Without the store and most controllers, it returns 5 s late.

**Tests.** `HealedPartitionTest` and `RoleManagerTest.RankShowsWhetherAControllerReachesTheStoreAndMostControllers`.

The 48,610 collateral losses of the first run were not traced. A later run had its first ones in an episode of overlapping faults, where a tunnel is independent of one fault and is hit by another.
The 50 renegotiations did not recur in these runs. Findings 22 and 23 of the [audit](../promise-audit.md) are their likely cause. Later runs showed [other faults](acquire-waits-for-seal-timeout.md).

## Closing the edge blocked the forwarder

**Cause.** Each stall of over a second under starvation followed the line "closing the edge". The allocator [overwrites each freed block](../wiping-secrets.md), and each of the edge's four sockets had 8.6 MB
of receive buffers, mostly untouched. Closing them took 70 ms, which is over the watchdog's 1.2 s on a core that about 50 processes share.

**Fix.** The buffers are an anonymous mapping, and the edge closes in 2.4 ms. Before, 2 of 9 starvations of 2 s on the direct path killed a front end. Afterwards, none of 19 did.

**What failed.** The first attempt let the watchdog discount the intervals in which its own checks were late. It still killed two siblings in the fourth starvation, because an idle front end is scheduled on time.
The watchdog is unchanged: to it, a sibling without a core for 1.2 s is hung, and drops its share of the packets like one.

**Test.** `UdpSocketTest.KeepsItsReceiveBuffersOffTheHeap`.

A pause that ends near the watchdog's timeout lets the kill follow the resumption. `ipsecgw-load` now restarts such a front end too, if a sibling has logged that kill. A kill after a starvation still fails the run.

One of the 19 starvations evicted three of six nodes at once. A tunnel then lost its latest [session record](../session-record.md), and was rekeyed.
