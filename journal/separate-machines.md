# Testing on separate machines

On one machine no link has a delay, no disk loses power, and a dead process answers with a reset. The network available for
a test gave each machine one address and dropped every other, so neither a shared gateway address nor an address per device
was possible. [Figures of earlier releases](figures-of-earlier-releases.md#separate-machines) describes the machines and has the main table.

## Design

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Many devices on one address | A NAT with a socket per device | One socket, with packets sorted by SPI: a packet sent to the wrong device would still find its tunnel, so P6 could not fail. |
| No shared gateway address | Front ends advertise an address that a load balancer holds, and the generator plays that balancer | A group per front end, which has no failover. |
| The time of an external fault | The last connection that the target accepted | A time supplied afterwards. The command that destroyed or partitioned a machine took 0.1 to 3.3 s, and the unprobed tenth and the replay capture need the time during the run. |
| Synchronizing the parts | Marker tenants in the API | A common start time, which needs a guess of the setup time and does not order a drain. |
| Merging | Raw records, serialized by reflection | Reports, whose quantiles do not merge; or a list of fields, where an omitted counter reads as zero violations. |

## Runs

Each was run once.

1. **10 nodes, no fault.** 10,000, 40,000 and 80,000 packets/s passed without loss, with a p50 delay of 7, 11 and 16 ms. The
   logs were full of AUTHENTICATION_FAILED. The first guess, a controller's stale copy of the store, was wrong: devices were
   reconnecting while the cleanup deleted their tunnels. The cleanup now closes them.
2. **10 nodes, faults. Invalid.** The generator never noticed the destroyed machine, because Asio's stream reports success
   when a connection attempt times out. The local test had used SIGKILL, which gives a reset. It now drops packets.
3. **10 nodes, 600 moves.** The 4 ms timeouts of a move were expected to lose packets on these links. None was lost. P4 failed
   with 71% in the worst bin, and the first slow bins were a second before the first move.
4. **10 nodes, faults. P3 failed,** with 6.4 s for the power loss of etcd's leader, which is not on the packet path. An outage
   continues while packets take over 10 ms, and the median was 8 ms. The rule was left alone, and the report gained
   `interruption_ms`. The nodes' single vCPUs were saturated at 2,500 packets/s each, and the link's tunnel had used twice
   the CPU time of the node. Ledger rounds are the likely cause: up to 2,000 a second, at 12 datagrams per node. A longer
   `ledger_interval` was not tried.
5. **142 machines** could not be started. The later runs have four groups and three controllers in place of eight and five.
6. **102 nodes, six rates on one to four groups.** Four lost packets and failed P5. The front ends' capacities had been set far
   above what their links carry, so admission protected nothing.
7. **102 nodes, faults. P3 and P4 failed** on delay alone: no interruption exceeded 0.54 s, those of the store's faults were
   zero, and the drain of half the pool lost nothing. No healthy node was evicted.
8. **400 nodes, 60,000 tunnels. Failed during setup,** with up to 1,024 API calls and 2,048 handshakes in progress. The
   scheduler moved five times in 28 s. One controller learned that it had lost the lease 11 s late, so its copy of the store
   was that far behind. etcd logged no election.
9. **The same, after bd68b6c and d33a522,** which read the store's watch ahead and send membership writes first. Their gains
   were not separated. All tunnels were up in 74 s, though the scheduler moved once. **The run failed.** 1% of the packets
   were lost from the start; the busiest front ends' machines later showed 87 to 96% CPU. Eight listings of all tunnels took
   up to 59 s, with every controller's loop at 100%. Then a node was destroyed. Over the whole run there were 51 scheduler
   starts, 452 removals of front ends and over 30 evictions of nodes, most of them healthy. 688 tunnels were unreachable at
   the end. The partition and the store's power losses were injected but not measured, because six parts were still listing.
   P1, P2 and P6 held over 45.6 million packets.
10. **399 nodes, with the load of run 7.** It separates the number of nodes from the number of tunnels, and does not replace
    run 9. The scheduler never moved, and only the two faulty nodes were evicted. **P3, P4 and P5 failed.** 906 packets were
    lost outside any outage, starting 0.4 s before the generators saw the partition, which reached the machines one by one.
    The interruptions of 1.9 to 3.5 s were all in one group, which was not the one that lost a front end (1.0 s). In that
    group a generator also rejected 1,087 packets as outside the replay window. A machine that stalls would explain both,
    but the cause was not found.
11. **4 to 64 nodes, no fault.** All five passed.

The remaining runs follow the changes in [controller overload](controller-overload.md) and the baseline below. Nodes have 1 vCPU,
both batching intervals are 1 ms, and capacities are those of the links. The 10- and 102-node runs offer half and 60% of the
traffic of runs 4 and 7, so they are not repetitions of those. The 400-node runs have the load of run 9.

12. **10 nodes, faults. Passed.** `ledger_interval: 2ms` was the first choice, and is above the setting's limit.
13. **102 nodes. Void,** because the first fault was not injected within its minute. The repetition **passed**.
14. **Rates on 1 to 4 groups and 4 to 16 nodes.** Of 15 runs, the two that failed P5 offered four times the configured capacity.
    In one of them a saturated node was evicted. Shedding cannot protect a commitment from a link that drops before the process reads.
15. **400 nodes, 60,000 tunnels, 8 × 2 front ends. P3 and P5 failed,** in the one group that had lost a front end. The control
    plane was quiet: one scheduler, and only the faulty members evicted. The survivor delivered 25,000 packets/s with gaps for
    40 s, and then 17,000. Its process, sockets and interface counted 7 drops of the 91,000, so the link lost them. Its `capacity`
    of 16,000 packets/s each way came from run 14, where a pair carried 80,000 for 5 s. A short run overstates these links.
16. **The same with 8 × 3 front ends** of 8,000 each. **Passed,** over 22 million packets. The front end's loss cost 1.6 s, against
    0.6 s in run 15. The [audit](promise-audit.md#two-old-outages) later found a probable cause.

In runs 15 and 16 the partitioned node's output was cut just before the partition, which gives the fault one instant. Run 10 shows
what the checker makes of a partition that reaches the machines one by one.

## A baseline for delays

Runs 4, 7 and 10 failed on delays that the links produce without a fault. Only the last option was built.

| Option | Verdict |
|---|---|
| Judge by `interruption_ms` | A backlog of 200 ms could last forever, and P4 has no such figure. |
| A baseline per tunnel | Half of the tunnels are idle and have no sample, and a tunnel changes its path in the event. |
| The second before each event | In a series of slow moves, each would excuse the next. |
| A threshold in the scenario | It can be raised until the run passes. |
| p99.9 of the measurement window, on deployed clusters only | Chosen. An event in or near the window discards the baseline. |

The quantile is that high because P4 takes the worst of hundreds of bins. The price is resolution: with a median of 9 ms and a
baseline of 75 ms, a move's pause of 60 ms would pass. Runs on one machine, which keep the fixed thresholds, measure that.

| Figure | With a baseline |
|---|---|
| Outage | The larger of 10 ms and the baseline takes the place of 10 ms. |
| Move throughput | Each delay is shortened by the amount by which the baseline exceeds 2 ms. |
| Loss, delays over 250 ms, delay percentiles | Unchanged. |

Each generator thread has its own baseline, and the report's `baseline_delay_ms` is the largest. A pause shorter than it cannot
be distinguished from the network's delay. Each entry of `faults` also has `interruption_ms`, which ends with the last packet that was lost
or took over 250 ms. Only `max_interruption` bounds it.

## Parts and external faults

With `--next-hop`, the generator plays the load balancer of a group with `addressing: load_balancer`, so the network needs
no shared address. It hashes each device and each VNI to a healthy front end. It reads their `most_nodes`
health check every 200 ms, and withdraws one that has not passed for 600 ms.

The parts of a scenario follow these rules:

- They wait up to 3 minutes for each other before connecting, before and after the traffic, and around a drain. They do so
  by creating and deleting empty tenants, and need no common clock.
- Each has its own Zipf distribution, and applies the events on tunnels, with their `count` and `when`, to its own tunnels.
  Tunnel numbers in `diagnostics` count within a part.
- The first part drains and undrains nodes, and all parts measure the moves. Such an event cannot repeat or select `busiest`.
- `minimums` and `maximums` apply to the merged report, which is invalid if any part is.

The report has no CPU or memory figures and no gateway counters. `max_node_count` and `node_seconds` count the nodes that
were active at the start, `min_node_count` those at the end, and `lower_bound_node_seconds` only the first part's load.

Inject the fault once every part has printed `expecting the fault`. From then on the probes flow, and the part connects to
the port every 25 ms. After a second without a connection, it dates the fault to the start of the last successful attempt.
The outage is measured from there as for a local fault, on every tunnel, and is
overstated by up to 25 ms. If a partition reaches other machines before the generator, the earlier losses count against P5.

## Reconnects and throughput

With 8 × 2 front ends, the 400-node run failed P3 and P5: after one lost power, the other's link could not carry the group's
25,000 packets/s. In faults of etcd and front ends, 400 tunnels were probed, and the others observed by their own traffic.

With 3 controllers and 60 nodes, 60,000 devices that restart at once are stored and installed again in 15.5 to 16.5 s, or 3,600 to
3,900 a second. A node with 1,000 tunnels that loses power meanwhile causes an outage of 412 to 503 ms (three runs, with baselines of
36 to 61 ms).

Delivered packets/s over 5 s, with the share lost. Traffic grows in proportion to both counts:

| Groups of 2 front ends, with 100 nodes | 1 | 2 | 4 |
|---|---|---|---|
| 40,000 offered per group | 40,000 | 80,100 | 160,300 |
| 80,000 offered per group, the limit of its links | 79,300 (0.8%) | 159,700 (0.1%) | 313,900 (1.9%) |

| Nodes, with 12 front ends and `uniform` traffic | 4 | 8 | 16 |
|---|---|---|---|
| 10,000 offered per node | 40,100 | 80,200 | 160,300 |
| 20,000 offered per node, near the limit of its vCPU | 79,400 (0.8%) | 160,300 | 319,900 |

The second rows offer four times the configured `capacity`. Those runs violated P5 with 2 groups and with 4 nodes.

## Open problems

- A merged report's `setups_per_second` assumes that the parts connect at the same time. They start when their own creations end,
  up to 7 s apart, so it overstates the rate.
- A front end does not notice that its link is full.

## The direct path

That network passes a packet whose source is another machine's address. So the group advertised two controllers' addresses, nodes sent
from those, and the generator played the load balancer. Its interfaces are not Ethernet, so each front end and node ran behind a veth.

There were 3 controllers, 2 front ends and 1,000 tunnels. Each run drained one node and then destroyed another's machine. The last two
also moved a tunnel with 10,000 packets/s and a 32-packet window 20 times. All three passed without a renegotiation.

| Nodes | Packets/s | Moves | Lost in moves | Outage, ms | p50 delay, ms |
|---|---|---|---|---|---|
| 8 | 10,000 | 129 | 0 | 308 | 3.4 |
| 7 | 16,000 | 170 | 0 | 306 | 5.1 |
| 6 | 16,000 | 193 | 0 | 291 | 3.9 |

All paths had about the same delay, so these runs do not show whether unequal paths need a guard time in a move.

## Three zones with delay

**Question.** On one machine, a seal's round trip takes microseconds, and a killed process keeps its unsynced writes. Do a failover without the store and controllers, and the loss of a zone and then of a node,
stay within 3 s when the zones are 10 ms apart and the failed machines lose power? The smallest cluster that answers it has a control machine, a front end and two nodes in each of three zones, and one machine for the load.

**Method.** 13 VMs: a store member with a controller, a front end and two nodes in each zone, with 2 to 3 vCPUs each, and a generator with 8. The zones had a round trip of 10 ms between them.
The relay carried 1,800 tunnels and 6,000 mixed packets a second, with both batching intervals at 1 ms and capacities set by hand. About 400 tunnels were probed in each fault, and replays followed it.
A machine failed by being cut off, and lost power 4 s later, so no reset or ICMP error announced it. The control machines only lost power. All machines restarted on their disks before the run ended.

| Outage, ms | First run | Second | Third | An earlier commit |
|---|---|---|---|---|
| A zone | 516 | 670 | 628 | 472 |
| Another node, 17 s later | 160 | 373 | 432 | 215 |
| Every controller and store member | 0 | 0 | 109, by delay alone | 0 |
| A node, 17 s later | 447 | 574 | 584 | 580 |

**Answer.** Yes. Every run kept P1, P2, P3, P5 and P6, renegotiated nothing, and lost no packet outside an outage, also when the machines returned. The median delay was 17 to 21 ms, and the baselines were 34 to 100 ms.
The runs did not choose which zone had the leaders, and say nothing about the direct path.

One attempt failed in the generator: `expect_fault` with `node` lists that node's tunnels through the API, which was down. The runs without controllers therefore probe a random quarter of the tunnels, and judge the others by their traffic.
