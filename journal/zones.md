# Zones and racks

## Problem

With racks as failure domains, a zone's loss can take a node with its standby and two witnesses. With three zones as failure domains, a node has two witnesses, and its death together with one
of them cost 10.8 s and 1,930 renegotiations in 0.4.0. Nothing was reserved for a node that fails after a zone.

## Witnesses

The owner is in zone A. A round costs one update and one answer for each witness, whatever the number of packets in it. The rows are counted from the quorums, not measured.

| Set | Write, seal quorum | Datagrams for a round | A zone | The owner and a witness at once | A zone and any node at once |
|---|---|---|---|---|---|
| B, C | 1, 2 | 4 | Yes | No | No |
| **B, C, and another rack of A** | 2, 2 | 6 | Yes | Yes | No |
| Two each in B and C | 2, 3 | 8 | Yes | Yes | No |
| Those four, and one in A | 3, 3 | 10 | Yes | Yes | No: without B and one of C, two are left |
| Three in each zone | 5, 5 | 18 | Yes | Yes | Yes |

The first guess was that five witnesses would cover the last column. They do not: a write quorum without C and a seal quorum without A must meet in B, each without one node, so a zone needs three.
The ledger takes 0.15 to 0.21 of a core on a busy node with three witnesses ([measured](ledger-hedging.md)), and that is paid by the datagram, so nine would take about half a core.

Three witnesses cost what a pool of racks already pays. After a zone's loss each owner [replaces](owner-chosen-witnesses.md) its witness there, and the rule then applies to racks.
A node that fails in the second before that, with the wrong witness, still costs a rekey.

## One field, two levels

Placement, eviction and the front ends' reserve already work on one level, which must be the zone. So `zone` becomes the failure domain inside the cluster, and only the witness rule reads `rack`.

## Reserve

| Option | Verdict |
|---|---|
| Check the pool's total against a zone and one node | The cheapest, but fallbacks are in the other zone, which then has room for half a node |
| After a zone's loss, put fallbacks in any other rack | The same capacity, and a second rule for fallbacks that runs only in an emergency |
| A second fallback for each tunnel | Exact, but doubles the assignments and the search |
| Fill each worker to at most `n / (n + 1)` after a zone's loss | Chosen. It costs under one node more than the first, and drains, moves and the autoscaler already honor a worker's limit |

The limit alone was not enough. Two full zones cannot cover each other, so the repair placed fallbacks without a check, and a node's loss then loaded one fallback to 124% in a pool of 18.
Workers now also count their standbys by node, and such a fallback must cover the loss of its tunnel's node. No worker then exceeds 100% in pools of 3, 9 and 18.
