# Which side of a partition continues an IKE SA

## Problem

The [ledger](counter-ledger.md) lets one side of a partition commit a tunnel's [session record](session-record.md). The side with the store took the other side's ledger for lost, and continued from the stored record.
Both then sent requests under one message ID. The device answered the first and repeated that answer to the second, or ignored it. After the repair the tunnel had wrong keys, and liveness checks still passed.

No rule can keep both sides fully available. The side with the store cannot tell a dead remainder from one that is cut off, and the other side cannot tell a partition from a store outage. One of them must wait.

## Options

| Option | Verdict |
|---|---|
| The side without the store always waits | It would end rekeys in every store outage |
| Only a side with most nodes acts | The loss of most nodes would stop all recoveries, although every controller runs. The loss of one of two domains in a store outage would stop all rekeys |
| Only a side with most controllers acts | The last controller of a store outage would stop |
| Nodes and the scheduler give counters up only with a quorum | Three places decide that: the scheduler, a claim's timeout and a broken chain of successors. All end in a new lineage, which does no harm until a controller speaks for it |
| The device decides: a recovery first rekeys the IKE SA | Two messages with one ID remain, and the loser needs a handshake, which laptops do not answer |
| Wait for a fixed time | A longer partition forks as before |
| Two quorums that exclude each other, checked by the controller | Chosen |

Only the last was built. Continuing is promised and recovering is not, so the commit quorum is the easy one: a front end, and most controllers *or* most nodes. The recovery quorum is its complement.
A first version lacked the front ends. A side with the store and both front ends then waited 9 s for a side that could reach no device.

A quorum is a time, not a flag: the latest time since which its members have been heard. A flag stays true for a failure timeout after the cut, in which the other side can already decide.
A message therefore leaves only if its record is stored, or the quorum was heard after the commit.

## What building it changed

The simulator found two more faults once the side with the store waited.

- Its proposals, which no owner commits, get versions from the store's revision. That runs ahead of the other side's versions. A worker that starts a lineage selects the highest version, so such a proposal would replace the real records.
  Records now count their ancestors, and a recovered owner's record replaces the mirror's only if it has more.
  A proposal that was made before the controller knew that owner's version is then made again above it.
- A worker that had started a lineage held the record without its child SAs. When the surviving lineage moved to that worker, the record's name was the same, so it kept the empty set. The tunnel showed `up` and carried nothing.

## Which nodes count

At first the commit quorum counted the active nodes, and the recovery quorum the expected ones. After an eviction [both could hold](bugs/evicted-nodes-gave-both-sides-a-quorum.md).

| Option | Verdict |
|---|---|
| Both count the active nodes | A side without the store marks nodes as failed on its own, so the other side cannot know its count. And a minority with the store would get a quorum by evicting the rest |
| Both count the expected nodes | Chosen. Only joins, drains and `cluster forget` change them, and only through the store |

Only the second was built. The side without the store may have missed the latest changes, or seen them. So a controller keeps each set of expected nodes until it has heard a recovery quorum after that set's end, and a recovery needs half of every set that it keeps.

## Results

| | Before | After |
|---|---|---|
| Simulated splits with two messages under one ID, or a dead tunnel | 18 of 40 | 0 of 500 |
| Splits of 13 real processes that left a tunnel dead | 2 of 7 | 0 of 16 |

`models/session_quorum.pml` has 59,751 states, and each of its seven mutants sends a message ID twice.

## Cost

- Without the store, an IKE message waits for the next heartbeats: up to 0.1 s, or one status interval of the nodes if most controllers are down. A recovery waits as long.
- A tunnel that has lost its counters waits while there is no recovery quorum, until members return or are forgotten, or its device starts a handshake.
- Without the store, most controllers and half of the expected nodes, the remaining tunnels forward but are not rekeyed. That includes nodes which were lost earlier and not forgotten.

## If the histories differ anyway

A crash can still lose a record whose message has left. An IKE SA whose request stays unanswered after a recovery used to answer the device's liveness checks until that request timed out, and the device's own timeout began only then.
It now answers each check with that request. A device that was only unreachable answers it and continues, and one that is ahead gives the SA up.

## What remains

- A controller that starts during a partition knows only the current expected nodes, so it counts the joins and drains since the cut. `cluster forget` of a node that still runs removes its vote too.
- The quorums exclude each other if the sides share no member. A controller or node that both sides hear counts for both.
- A deleted tunnel does not wait, so that its device gets the DELETE at once. Its last messages can repeat an ID.
- A side that is cut off cannot learn of a revocation, and forwards until the repair. It sees the same as in a store outage, in which it must forward.
