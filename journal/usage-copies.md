# Usage through a node's death in an outage, and the usage clock

## Problem

A node kept its counts in memory until the store had them. Its death during a store outage lost every count since the outage began, up to a day of a tenant's bill.
Also, [the usage log](usage-log.md) dated traffic by each node's own clock, so one wrong clock billed a wrong hour.

## Copies

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The standby inherits a tunnel's unstored counts | A node that was evicted while alive still has them, so they can count twice. The ledger would carry 32 more bytes for each tunnel |
| Controllers keep a snapshot of each node's open sums | Two controllers have different snapshots under one report number, and the stored cursors can no longer tell what was counted |
| Controllers keep every numbered report | A report every 2 s is 3 GB a day for a node with 2,000 busy tunnels |
| The same, and the node merges reports that no scheduler has asked for | Chosen |

A number always stands for one content, so merged reports get new numbers and name the range that they replace. A stored record whose cursor lies inside that range skips them.
That never counts twice. It could skip counts that no copy had, and the first version did: a node that was cut off went on merging, while the scheduler counted a controller's older copy.
So a node starts a report only after some controller has acknowledged all earlier ones. The scheduler prefers the node, and otherwise the latest copy.
Counts are then lost only if the node and every controller with its latest copy are gone.

Only reports of one hour are merged. A merge across hours would keep some of its results out of the next merge, and one range could no longer describe what is replaced.

The first version assumed that an outage stops the scheduler. One that outlasted it kept asking, so nothing was merged: a node with 2,000 busy tunnels would reach its 16 MB limit in about 12 minutes, and then send no more copies.
A successor read that backlog at 16 KB every 2 s, and 64% of the usage was still missing 45 s after a 310 s outage. The scheduler now asks for nothing once its writes have failed for 3 s, and reads backlogs at 1.6 MB/s in all.

Copies are sent always, not only in outages. Otherwise a node that died in an outage's first seconds would lose what the scheduler had received and not yet stored, which is up to 25 s.

## The clock

| Option | Verdict |
|---|---|
| The node's clock | One wrong clock shifts that node's traffic |
| The scheduler's clock | One wrong clock shifts all traffic |
| The median of the nodes' and the scheduler's, which each node follows on its monotonic clock | Chosen. A step of one clock changes nothing, not even for a moment |

A new scheduler corrects no node for 6 s, because until then its median may be of two clocks.
