# Placement, and keeping the scheduler's tasks short

## Problem

The scheduler picks a worker and a fallback for 60,000 tunnels on 400 nodes. A drain of 50 nodes makes about 15,000 such
choices and must be all or nothing. It shares one event loop with the controller's heartbeats and failovers, so a task
that lasts as long as the 300 ms failure timeout makes the controller look dead.

Figures are from `scheduler_benchmark` (400 nodes of 8 workers, 30,000 tenants, 60,000 tunnels). Each is one run on a
32-vCPU machine that builds had oversubscribed, so only large ratios mean anything.

## Choosing a worker

An ordered set of workers finds the least loaded one cheaply, but the best fallback depends on the domain of the worker,
which would need one ordered set for each of 400 domains. That was not built. Both choices instead compare 16 nodes from
a random position and go further only if none has room. With equal commitments, nodes end with 148 to 151 tunnels where
150 is exact. Four nodes fill to exactly three nodes' capacity, the theoretical limit.

| Version | One admission | 50-node drain, longest task | Takeover, longest task |
|---|---|---|---|
| 1. Rank a node by summing its workers; check every worker for a deficit on each admission | 65, 82 µs | 273, 361 ms | 378, 525 ms |
| 2. Running totals and deficits per node; look at workers only on a node that would win | 21, 26 µs | 236 ms | |
| 3. Load the model and plan drains in tasks of 256 records | the same | 23 ms | 48 ms |

**Wrong guess.** I estimated 2.5 µs for a choice, and so under 100 ms for a drain in one task. Version 2 made admission
three times faster but the drain only a little. The likely rest is cache misses on the per-tunnel and per-worker hash
tables, which I did not profile. Even a further factor of three would fail at 250,000 tunnels, so version 3 bounds the
task instead. While a drain is planned, other requests wait and repair is paused. That is harmless to traffic, because
shards fail over without the scheduler.

## Spreading fallbacks

Ranking fallbacks by their load after the failure would give all of them to a new, empty node. They are ranked by what
the node already inherits from the same domain, and load counts only as a limit.

## When to repair

Repair waits 250 ms after a change of the pool. Immediate repair would add two assignment writes per affected tunnel to
the store just when failover needs it, and after a restart of the whole pool the first node to join would receive every
tunnel. The cost is that a tunnel without a live fallback (one domain, or two failures at once) waits that much longer.
This choice was reasoned, not measured.

## A fault that the random test found

A drain first stored the nodes' draining flags with its response, and the reassignments after them, on the theory that a
successor would finish the job. One of 300 seeds of `AdminFaultTest` (267) left a tunnel on a draining node in a full
pool: repair goes in index order and need not find the packing that the drain found. The flags and the response are now
stored last, and all 300 seeds pass. An interrupted drain is planned again from what was stored, so it can be refused
after some tunnels have already moved.

## The invariant

The scheduler keeps this true for every worker:

```
assigned + departing + max over failure domains D of standby[D]  <=  capacity
```

| Term | Commitments of the tunnels that |
|---|---|
| `assigned` | are assigned to the worker, whether connected or not |
| `departing` | are moving away and may still run on it |
| `standby[D]` | run in domain D and have the worker as their fallback |

An increase keeps the tunnel's worker if that has room, and otherwise moves it. A decrease always succeeds. Requests are
decided one at a time, and each outcome is stored under the scheduler's lease in the transaction of its reservation, so
neither concurrent requests nor a takeover can admit too much.
