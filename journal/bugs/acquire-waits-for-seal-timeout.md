# An acquire waited for `seal_timeout`

**Found by** the cluster of `chaos.yaml`, with a tenth of its traffic and only its fault "node paused until its eviction", after the fixes of [the slow failover](slow-failover-in-chaos.md).

**How it showed.** In one of 37 faults, one tunnel lost every packet for 9.5 s, and its child SAs were replaced. With more moves, one of 67 further faults cost 2.7 s, and temporary log lines traced that one. 1,500 seeds of the simulator do not show it.

**Cause.** A node failed just as a move of one of its tunnels began. The standby won the claim, and a controller confirmed its takeover, so the failure must have reached a mirror before the move's placement.
That placement did not name the standby. The shard spared only unconfirmed takeovers, so it told the standby to discard the counters. The move's target then asked this rival for them, and got no answer.
It waited until `seal_timeout`, or until the shard started another acquire.

**Fix.** No tenure is discarded while its tunnel's placement is not active. That is the rule of `models/takeover.pml`, which has no confirmations.

**Test.** `TunnelPlacementTest.KeepsTheCountersOfAConfirmedTakeoverUntilTheTargetOfAMoveIsActive`.

## Other observations

These runs of `chaos.yaml` preceded that fix, and were on a machine with a load average of 100 to 250. Their generators sent 25 to 74% of the packets, so their timing is void. P1, P2 and P6 held in each.

| Path and seed | Result |
|---|---|
| Direct, 1898181040 | P3 held, with a worst outage of 1.6 s |
| Direct, 1664523775 | The worst outage was 1.4 s. At "machine cut off", one tunnel lost its latest session record and was rekeyed. That was not traced further |
| DPDK, 2187710290 | An outage of 7.3 s at "scheduler killed", while all rekeys stalled for 5 s. 44 further kills of the scheduler cost at most 0.2 s. Later a controller hung |
| The same again | An outage of 4.2 s at "node paused until its eviction", which may be the bug above |
| The same with a tenth of the traffic | P3 held, with a worst outage of 1.5 s |

The first, third and fourth of these runs lacked the fixes of the [audit's](../promise-audit.md) findings 22 and 23.

The controller hung 3 s into an episode that killed the scheduler and two nodes, separated the other two controllers and cut off a node. It had become the scheduler and a tie-breaker.
It then logged nothing, lost all its connections, grew by 0.25 MB/s, and was still running after the cluster's stop had begun. No stack was captured. The other controllers took over.
Neither two more runs of the seed nor 240 s of such episodes repeated it. A deadlock in gRPC fits, and so does a shutdown that hangs after a stray signal. The systemd unit's watchdog is meant for such a hang.
