# Shards and placements without the store

## Problem

In 0.4.0 a shard was a lease in etcd, and each step of a placement was a write under that lease. Without a quorum, a dead node's tunnels stayed down until 3.4 s after the
store's return. With an fsync of 1 s, a failover took 14 s. Since the [named successor](named-successor.md), no command can break P1 or P2, so both can leave the store.
What remains is convergence: two controllers may act on one tunnel, and a controller may fail before anybody has heard what it did.

## Where a placement lives

| Option | Verdict |
|---|---|
| Only in the memory of the shard's holder | The API, the scheduler and every publisher of steering tables would show the store's old placement. A restarted front end would steer to dead nodes |
| Only on the nodes, which report to every controller | Each activation is sent three times, and a tunnel whose owner is dead has no reporter |
| A consensus group of the controllers | It stops without a majority, and is a second store |
| In every mirror, ahead of the store | Chosen. No reader changed, and sessions and owners' failures use the same mechanism |

A record enters the holder's mirror, goes to the other controllers, and is then stored. One total order decides between two versions, also against the store's events.
Each peer has a set of changed keys, not a log, so an outage of any length needs memory only for each tunnel.

Two things had depended on one write for each epoch:

- A reused index started above its earlier epochs because no epoch exceeded the revision. First epochs are now the revision times 65,536.
- A lagging mirror could not move a tunnel back, because its write conflicted. A planned move now starts only from a stored placement. The watch is ordered, so that mirror has the assignment which the placement followed.

## What a controller has missed

| Option | Verdict |
|---|---|
| Query the stored owner of each tunnel after a takeover | That worker may have discarded the tunnel, and does not know its successor |
| Ask all nodes after each takeover and reconnection | A paused controller can send its old commands after that |
| Nodes repeat each placement until it is stored | Work for every moved tunnel, each second of an outage |
| Each node's status has the exclusive or of its tenure IDs, and a controller that expects another asks for the list | Chosen. It needs no trigger, and costs one comparison while they agree |

`models/placement.pml` lets two controllers run one shard, with three faults, and then one alone. It has 3,354,191 states, and each of its nine mutants violates an assertion.
It found three holes in the first design:

- When two tenures had one epoch, each controller kept its own worker and started the next epoch. They took the tunnel from each other forever. Both now choose the higher worker ID.
- A front end followed a move of which nobody else heard, and the target died. No node had anything to report, and the front end ignored the placement's lower epoch.
  It now falls back to the publisher's active worker.
- The same happens if that target has only released the tunnel. So a released tenure is adopted too.

The model's first version checked nothing after a loop over a hidden variable, which Spin takes for a visited state. A surviving mutant showed that.

A wrong guess was that a new controller always gets the inventories before it learns of a failure. After an outage, the front ends report dead nodes at once. With two nodes and then all controllers
dead in turn, restarted controllers failed 5 of 60 running tunnels over from their stored placements, and lost their sessions. Failovers now wait for the first audit.

## Who runs a shard

Heartbeats carry a table of 256 pairs of a term and a holder, merged by maximum. The [rules for takeovers and handovers](controller-leases.md) stay.

| Question | Option | Verdict |
|---|---|---|
| Do nodes fence a former holder by its term? | Yes, as by the lease's epoch | Terms restart with the controllers. A survivor that never heard the highest term would be ignored |
| | No | Chosen |
| Does a controller without a majority take over? | Never | The second death of an outage ends all rekeys |
| | Always | One that only lost its links to the others runs every shard a second time, for as long as that lasts |
| | Unless a front end hears a controller of higher rank | Chosen. The rank is higher with the store, and then with more connections |

A front end names a dead controller for one more timeout, and again after a pause of its own. So its report must last two timeouts.

## Mirrors that differ

Controllers lose the store at different revisions. A front end whose table is newer than every surviving mirror used to get no update at all. Such a publisher now sends only placements and failures,
because its configuration could revive a deleted tunnel. The first version still let it accept handshakes and fill a restarted front end's empty table, so a deleted tunnel and a replaced key worked again.
It now does neither once any process reports a later revision. Passing the missing events between controllers was the alternative. It fails if the only controller that had them dies with the store.
