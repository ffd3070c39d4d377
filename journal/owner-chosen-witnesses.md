# An owner chooses its witnesses

## Problems

1. Once the store could no longer create counters, an owner that lost its write quorum had to give them up. With nodes in two failure domains, one failure did that to every survivor.
   The simulator showed it in a pool of two nodes, and in a pool of three during a drain.
2. The scheduler replaced witnesses through the store. Without controllers, a node that lost two witnesses in turn stopped until they returned.
3. An owner could move to a proposal while the scheduler was replacing it. The claimant then asked the wrong witnesses.

## Two failure domains

The owner needs a write quorum without the other domain, and a claimant a seal quorum without the owner's. Those are disjoint, so a third party is needed.

| Option | Verdict |
|---|---|
| The store decides, as in 0.4.0 | A rollback reuses nonces |
| A draining node stays a witness until it stops | Covers only the drain. The node would never count as drained, and its stop would be one more failure |
| A front end is the third witness | P3 assumes only two front ends, which may be in the two domains. They also have no keys |
| A controller is | Chosen. P3 already assumes controllers in three domains, and they have the ledger key |
| A controller that stores only the choice of the set, as in Cheap Paxos | A second protocol, for owners and for claimants |

A set of a node and a controller has a write quorum of one, so the controller can miss rounds. It gets one every 37.5 ms, and all of them while the node is late.
In a unit test, 1,000 rounds take under 1,050 datagrams, and a round commits within 3 ms of the node's death. The first version had an ephemeral port, which no firewall rule can name.

## Who chooses

| Option | Verdict |
|---|---|
| Each worker | Needs no message within the node, but the workers' sets drift apart, and the store has one for each node |
| The node, for every change | Balance and mutual pairs need a view of all sets |
| The node repairs, and the scheduler proposes the rest | Chosen. A repair takes one path, with or without controllers. Both use one rule, `select_witnesses` |

The node has a directory of all candidates, about 70 bytes each, which it gets when its hash changes. It ranks them by a hash of the pair. Each try of a dead candidate takes `failure_timeout`,
so it skips a domain after two, and tries again after 3 s. The joint quorum starts only when every new member has answered, so a try stalls nothing.

## How a claimant finds the set

| Option | Verdict |
|---|---|
| The owner announces each change to all nodes | Must be repeated forever, because a standby may have missed it |
| A claimant without a result asks all nodes | After a zone's loss in a pool of 400, that could be 133 owners times 267 claimants times 400 datagrams |
| Witnesses know the members, and name them | Chosen. It costs nothing while the stored set is current |

The members travel in a notice of their own, and an update has only that notice's version. That shortens each datagram by 32 bytes. The stored witnesses keep getting rounds until the store
has the new set, and a retired one remembers its successors. If all of those are dead, the current witnesses report their set when the owner falls silent.

The model showed that a retirement need not wait for the commit of the new set, because it names that set. The revisions by which a claimant discounted a witness that had freed
the ledger are gone: the scheduler now frees only the ledgers of deleted owners, and that seals them.

## What failed

- A witness dropped an update that had overtaken its notice. The quorum did not need it again, so that witness stayed without the copy. It now applies such an update, and withholds the acknowledgement.
- A witness counted as recovered as soon as the workers stopped sending to it, so the node alternated between two sets while no time passed.
- An owner that gave up its counters waited 9 s for the seal of witnesses that it knew to be evicted.
- The new timing made three claimants split a vote in a node test. The first guess was that the test sealed an owner too early, and a changed condition passed only because it changed the run.
  If every witness has voted and no vote has a seal quorum, no claimant has won, so the first witness's vote now decides.
- That rule first left out sets of two, where one vote may be the owner's committed choice. The simulator then split such a set between a standby and a revoked copy, in two seeds.
  An answer shows whether the owner named its successor, so that vote now wins (`split_vote.pml`).

## Models

| Model | States | Mutants, each of which violates an assertion |
|---|---|---|
| `witness_replacement.pml`: two changes, retirements, and the search from the first set | 5,944,870 | 5 |
| `witness_quorum.pml`, now with three claimants | 1,415,383 | 7 |
| `split_vote.pml`: a set of two | 65 | 2 |

The simulator catches two mutants of these rules, `silent_witness_kept` and `no_tie_breaker`. Six more survived 40 to 155 seeds each, so they are not in its set. A claimant that ignores named sets, and a scheduler
that ignores the witnesses' reports, are probably masked by the pre-vote, which carries the sets too. The other four need races that its faults rarely produce: a set left without a commit,
an acknowledgement without the sets, a late retirement, and a split resolved from two votes.
