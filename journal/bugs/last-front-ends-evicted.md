# Front ends that lost only control RPC were all evicted

**Found by** an independent model tester of the core, in release 0.3.0.

## How it showed

Both front ends lost their connections to the controllers, and kept forwarding. The scheduler evicted both, the nodes dropped their links, and all traffic stopped.

## Cause

`is_eviction_useful` spared the last front end of a group only if it still reported. The scheduler had no other evidence that a silent one was alive.

## Fix

Nodes already probe the front ends of their tunnels. They now report the groups that answer, and the scheduler keeps a group's silent front ends while a node
reaches one of them and no other is connected. Never evicting the last one was rejected: a dead group would then count as running and admit tunnels.

## Tests

`MembershipJoinTest.LastFrontendsStayWithoutControlRpcWhileNodesReachThem`.

## The repair evicted the slower front end

**Found by** an independent model tester of clients' recorded requests, after that fix.

**How it showed.** Both front ends were cut off from the controllers for 12 s, without loss. The repair evicted one in 6 of 6 trials, and lost 8 to 168 packets.

**Cause.** They reconnect at different times. Once the first was heard, the second was no longer the last of its group, and its silence had settled.

**What failed.** A front end that stays without control RPC misses steering updates:

| Attempt | Result if only one front end reconnects |
|---|---|
| Wait 5 s for each front end of a group that was silent | Another independent model tester's moves and failovers took 4.3 to 4.9 s |
| End that wait when a placement changes | Moves lost 40 to 105 packets. On the direct path, 2 of 12 failovers still took 4.6 s or more, which was not traced. Without any wait, 24 took at most 0.32 s |

Both made a full repair lossless, and both were undone.

**Fix.** The slower front end has 5 s, but only while its table is current. The wait ends, or never begins, if a tunnel has changed its worker or a node has failed since its last status.
Standbys take over without a new placement, which is probably what the second attempt missed.

The first tester's script now loses nothing in three trials. If only one front end reconnects, three failovers on the direct path took at most 0.16 s.

**Cost.** A front end that does not reconnect is still evicted, which loses its traffic for 0.3 s. That now happens at the next move or failover, or after 5 s, and new SAs wait until then.
This is the loss of the second attempt's moves: counted from before the repair, three trials lost 46 to 52 packets without the wait, and 64 to 73 with it.

**Tests.** `SilentGroupTest`.

## The slower front end is still evicted if its table may be old

**Found by** an independent model tester, who once lost 0.64 s of packets when relay front ends regained their controllers.

**How it shows.** Ten partitions that ended together lost nothing, nor did one in which the second front end returned 2 s after the first. That case lost 173 packets at 1,000 a second
if the scheduler had died during the partition, and 167 if a tunnel had moved 0.3 s before it.

**Cause.** In both, the scheduler cannot tell that the silent front end's table is current, so it evicts it at once. Nodes then drop its packets, but it attracts traffic until its probes have timed out.

**Why it is open.** Waiting regardless is the first attempt above, which broke P3. Nodes could instead accept an evicted front end's packets until it has noticed. That was not built:
its table may be old, and the reuse of a VNI relies on the eviction to keep such packets from another tenant.

**Test.** `SilentGroupTest.KnownIssueNewSchedulerEvictsTheSlowerFrontend`.

**Later.** [Draining for loss](../draining-for-loss.md) has replaced the reconnection window, and ended that fault.
