# Reaching a seal quorum that exists

## Problem

Independent tests found single faults after which a seal quorum was alive, and no tunnel resumed in time. Either [nobody counted its votes](bugs/tie-breaker-gave-no-vote.md), or [no claim reached it](bugs/claims-did-not-cross-a-cut.md).
The simulator's random clusters had missed them. Its store outages had nodes in at least three domains, and each of its sites was one failure domain.

## How a tie-breaker votes

The options were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| Front ends ask the controllers over control RPC | The vote waits for the controller's event loop, which is busiest during a failover |
| Front ends send datagrams to the tie-breakers | They have no ledger key, and should get none |
| The witness node's vote suffices | After a cut between the two domains, each side would seal the other |
| The witness node asks, and relays the answer | Chosen. The request carries what the relay needs, so the node keeps no state |

One of two domains holds at least half of the nodes, so a majority of nodes cannot survive the loss of either. The tie-breaker's vote alone could replace that majority, since it is in a third domain.
But owners can have different tie-breakers, on different sides of a partition. So the front end needs answers from most tie-breakers. That is the side which would normally have the store.

## Who relays a claim

| Option | Assessment |
|---|---|
| A `site` setting for the witness rule | It does not help under default settings |
| Random nodes, in turn | A third site may have no node |
| Relay the rounds too, so that no owner loses its write quorum | Up to 2,000 rounds a second for each worker, and witnesses would no longer report the cut |
| Every controller, besides the claimant's witnesses | Chosen. P3 assumes controllers in three failure domains, and a ledger counts as sealed only if the scheduler reaches its witnesses |

## The enumeration

`ipsecgw-sim single-faults` has six topologies, and puts the scheduler in each site. It crashes, pauses and isolates each process and each site, cuts each in either direction, and cuts each pair of sites, with and without the store.
With the store, it also cuts each pair of processes. Two kinds of case check only safety and the recovery after the repair: a partial cut without the store, and the loss of a site that has several failure domains.

After the two fixes, it found:

- [A node that receives nothing](bugs/node-that-receives-nothing.md), in every topology.
- [An evicted node that returns during the cut](bugs/evicted-node-returned-across-a-cut.md), in one case of three sites.
- The scheduler rewrote a joining node's proposal in every pass, about 1,200 times a second in virtual time. The node refused some members, and those replaced each other by their ledger counts. A proposal now changes only if its usable members do.

Two failures came from the first version of the enumeration itself:

- A one-way cut left the control connections working in the other direction. TCP does not, because the acknowledgements are lost.
- An isolated scheduler regained the store and its links in the same instant. It evicted a healthy node on its old reports, and that node's tunnels got new child SAs. That takes two overlapping faults and is not fixed. The store now returns 1 s after the links.

## What failed

The first rule against a retreat forbade any set that survives less than a failure domain. In a pool of three domains, that kept an owner from moving to three nodes of the remaining one, which any claimant reaches.
`ControlOutageTest.OwnerLeavesADeadDomainQuicklyAndReturnsToIt` showed it. The rule now asks only whether a seal quorum stays outside the owner's domain.

## Results

All 2,143 cases pass, and the longest outage is at most 2.9 s of virtual time, including 0.2 s of sampling error.
The independent tests' scripts ran three times each on real processes, on four cores of a busy machine. No tunnel got a new child SA in a cut.

| Fault | Outage in the tests' reports | Outage now | Trials |
|---|---|---|---|
| Two domains are separated | 10.0 to 10.6 s | 0.9 to 1.3 s | 15 |
| Two sites are separated | 9.9 to 10.7 s | 0.95 to 1.75 s | 9 |
| Two of three sites are separated | Up to 3.2 s | 0.65 to 1.62 s | 39 |
| A node of two domains dies without the store | No failover | 0.35 to 0.5 s | 3 |
| The same with a slow store | 7.8 s | 0.3 s | 3 |
