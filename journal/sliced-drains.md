# Drains beside other changes

## Problem

A drain changed the scheduler's reservations tentatively, and restored them if one tunnel did not fit. So every other change waited for the plan, and then behind
all of its reassignments in the commit queue. An eighth of 400,000 tunnels changes about 100,000 assignments. In `scheduler_benchmark`, one creation waited for all of that:
11.9 s of CPU time, which includes four mirrors, and 4.6 s of round trips to a store with 10 ms of latency.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Check the totals, acknowledge, and let the repair loop move the tunnels | Totals do not prove that each tunnel fits. A bound that does needs three times the moved load free, so full pools would keep the old path as well |
| Plan and store one slice after another | A refusal in a late slice has already moved tunnels, and a refused request must change nothing |
| Keep the tentative reservations, and admit beside them | An admission could take a reserve that the plan had freed. After a refusal the pool would be overcommitted |
| Plan in a copy of the pool, and admit only what fits both | Nothing needs a rollback. The real reservations always equal what is queued for the store |

Because every admission fits both pools, the reassignments commute with creations, and share their pipeline to the store.
A slice fills the commit queue to eight transactions, so another change waits for about two round trips.

## What still waits

- Another drain or undrain, and a move or a new rate of an affected tunnel, until that tunnel is reassigned.
- A request that lacks capacity, until the drain has ended. It might fit if the drain is refused.
- After a node's failure, admission and the repair wait for the rest of the drain, which then ignores the queue's length. Failovers do not wait.

## Usage counts

A node is drained only once the store has its last counts, and those are in every record of totals. One pass over the records of 400,000 tunnels would take about 110 s at the former 256 KiB/s.
The rate now grows with the cluster, and is eight times higher while an empty draining node waits.

## Measurements

One run of `scheduler_benchmark` for each version, in which a client creates one tunnel after another while 13 of 100 nodes drain.

| | Before | After |
|---|---|---|
| Longest wait of a creation, in round trips of 10 ms | 4,609 ms | 311 ms |
| The same in CPU time, with the store and four mirrors | 11.9 s | 1.6 s |
| Longest task | 221 ms | 20 ms |
| All CPU time | 11.9 s | 16.1 s, which now includes two standby models |

The later run also had eight transactions in flight instead of four. The benchmark has no real moves, so it does not show when the nodes are empty.
