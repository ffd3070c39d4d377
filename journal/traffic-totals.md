# Per-tunnel traffic totals

## Problem

A tunnel's packets are counted by whichever worker holds it, and that worker has no disk. The totals must be exact across
moves, never decrease, never count a packet twice, and be the same on every controller. At 60,000 tunnels, one store write or
message per tunnel and interval would exceed all other control traffic.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Carry the totals in the release message and in the counter ledger | Exact in a failover too, but it adds 32 bytes to each ledger entry, and a round to every outbound-only batch. Reads would still need a request to the node, and a power loss would erase everything. |
| Nodes send cumulative counts to every controller, which keep them in memory | Three to nine times the messages. Two controllers answer differently, so a client sees totals decrease. |
| Each shard stores its own tunnels' totals | Exactly-once addition needs a cursor per node in each record: 256 x 400 x 24 bytes is 2.5 MB, as much as the totals themselves. Each node also talks to every controller. |
| The scheduler stores chunks of 1,024 tunnel indexes | Chosen. 59 records, in which cursors are a fifth of the bytes. |

## Design

- A worker adds to two counters per packet, in the part of the tunnel that is already prefetched. The existing load scan
  collects them.
- A node's agent turns the increments into numbered, immutable reports, and keeps each until it is told that it is stored.
- The scheduler pulls. A flag in the load summary says that there is something to fetch, so an idle node costs nothing, a
  scheduler of the previous release never asks, and a busy one asks less often. A lost message needs no timer: the next request
  names what has arrived. Responses wait in the low-priority backlog, which a failover throttles.
- A record holds totals and, for each owner, the last report that they include. A new scheduler gets every unstored report
  again, and skips it for exactly those records that have it. A cursor is removed with its owner's node record, which never
  returns, and reports of such owners are ignored.
- The API reads only the store's copy, which is what makes reads monotonic across controllers. The price is their age. Writes are
  limited to 128 KiB/s, so that etcd's history stays small, and one pass over 60,000 busy tunnels takes about 25 s.

## Cases that changed the design

- Cursors by process incarnation could never be removed safely: a node that returns from a long partition would repeat
  reports whose acknowledgement it missed. An owner ID ends with its record, so an evicted owner's unsent counts are lost
  instead.
- The autoscaler stops a drained node sooner than the next request would come. A node therefore sends, unasked, 100 ms after a
  tunnel with counts leaves it.
- After a takeover, 400 nodes hold up to 25 s of reports, about 20 MB. A response ends at 16 KiB, which spreads that over
  several requests and away from the failover that may have caused the takeover.

## Measured

Two partial runs of `scenarios/dashboard.yaml` (400 nodes, 60,000 tunnels, nearly all with traffic), with Chromium on the same 16
vCPUs. Among 1,000 tunnels, the totals' median age was 12 s and 15 s, and the greatest 31 s and 33 s. A node's death cost 0.70 s
with default settings. The first run had a failure timeout of 1 s, and its outage was 3.2 s, which violates P3. How much of that
the timeout caused was not isolated, and neither run was compared with a build without totals.
