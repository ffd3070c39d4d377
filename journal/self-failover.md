# The data plane fails over by itself

## Problem

A failover needed the scheduler to store that the owner had failed, and each shard's controller to send one activation for each tunnel. Without controllers or a store quorum,
a dead node's tunnels stayed down until both returned. With an fsync of 1 s, a failover took 14 s. A front end that restarted meanwhile carried nothing.

[The named successor](named-successor.md) had already made any claim safe. What remained was to decide who may seal whom, and to avoid rekeys when a standby acts on an old copy.
[The architecture](../docs/architecture.md#standbys) describes the result.

## Who decides

The options were compared on paper, and only the last was built.

| Option | Assessment |
|---|---|
| Each standby polls its owners' witnesses | A node is the standby of nearly every other. With 400 nodes that is 16,000 datagrams/s for each, without any fault |
| Witnesses push their votes to all nodes | It is the fastest, at 150 ms. But a missing vote can be a dead witness or one that hears the owner, and nobody learns which side of a partition is larger |
| The scheduler announces an eviction before it stores it | It covers a slow store, but not a missing scheduler. And only the store stops a deposed scheduler from sealing the other side of a partition |
| A front end that misses an owner polls all nodes | Chosen. It costs nothing without a fault. One round trip brings the votes, the witness sets and the size of its side. The standby needs no knowledge of the owner's witnesses |

The scheduler stays the first trigger, because it sees the whole graph and needs only 150 ms. Both triggers end in the same message, and everything after it is one code path.

A fixed wait of 1 s for the scheduler was planned, and dropped. It would not help where it matters, since the scheduler cannot reach the other side of a partition.
The scheduler's precedence is instead a set of objections: the poll decides nothing about an owner that answers it, or that any witness hears.

| Rule | What happens without it | Mutant in the model | In the simulator |
|---|---|---|---|
| Most nodes answer | Both sides of a partition seal each other | `MINORITY_DECIDES` | `minority_fails_owner` |
| A seal quorum finds the owner silent | An owner that still commits is sealed | `ONE_SILENT_WITNESS` | `one_silent_witness` |
| No witness hears it | Two sites that both reach a third each have a majority | `HEARING_WITNESS_IGNORED` | `hearing_witness_ignored` |
| It does not answer | A front end that reaches both sides has both sealed | `ANSWERING_SUSPECT_IGNORED` | `answering_suspect_ignored` |
| Two polls agree | After an outage of all links, the nodes that return first seal the others | `ONE_POLL` | `one_poll_fails_owner` |

`models/pre_vote.pml` has 2,882,421 states. With six nodes, `ONE_SILENT_WITNESS` survived: an owner with its write quorum is half of them. The model therefore has seven.
It assumes that a site which reaches both sides has a witness of each owner. Otherwise both sides can seal owners, but only ones that have lost their write quorum.

## Revoked copies

The controllers used to name each tunnel and the version of its copy. That was exact, and a takeover is not: a standby may still hold a copy when its tunnel is being moved, or has got another standby.
If it then wins the claim, the worker that the controllers chose would have to replace the SAs.

| Option | Assessment |
|---|---|
| Keep the activations for ordinary failovers | Two mechanisms, and a slow store still produces the race |
| Confirm each revocation, and fence the standby in each move | The [first design](standby-failover.md#wrong-guesses). Every move would wait for a third node |
| Store former standbys as predecessors | The list has to stay until each wipe is confirmed, and costs a write |
| The witness tells the loser who won | Chosen. The loser asks the winner for a release, as in a move. It adds about 65 bytes to a takeover's claim |

`models/takeover.pml` has 376 states and six mutants. The simulator detects two of them, `rival_not_asked` and `takeover_starts_lineage`.
A third, for the early discard, was tried on ten seeds with revoked copies, which did not reach that race.

## A front end that restarts

| Option | Assessment |
|---|---|
| A snapshot on its own disk | It also covers the restart of all front ends. But each update would have to be written before it is acknowledged, and a replaced machine has none |
| A sibling sends the table over the link | The link has no authentication beyond an ID that only members know, and the newcomer is none |
| A sibling sends it over control RPC | Chosen. Both have a front end's certificate. It costs one TCP port, and a serialized copy of the table on each front end |

The sibling introduces the newcomer to the nodes over its own links. That gives it no new power, since nodes already deliver whatever it steers.

The copy is as stale as the sibling's table. A stale table joins two tenants only together with a stale node, because workers compare the network's uid, and a deleted network's VNI waits for every node.
After lost writes, the store may not know every node, and relies on the front ends. One that had confirmed could then restart with the table of one that had not. So for that reservation, all must now confirm at the same time.
A front end that has left a generation takes no table from a sibling.

The first run lost packets when the controllers returned. Their first update said that the newcomer was no member yet, so it stopped answering the nodes, which then also sent through its dead predecessor.
It now counts as a member until it has been admitted.

## The wait for dead witnesses

The scheduler waited 9 s for silent witnesses, which might only be paused, although it had evicted them within a second. It also never looked at a sealed ledger again, so a worker waited as long for witnesses that died later.
A rekey takes less than either wait. A ledger now counts as lost as soon as too many witnesses have restarted or are silent to the scheduler, whether it is sealed or not, and both timers are gone.
The cost is a rekey if a node dies while two of its witnesses are paused for over 0.9 s.

A lost ledger used to imply a lost lineage. That no longer holds, because a standby may have taken over hours earlier. Its own status now decides.

## Limits

- Only controllers hand out keys. Without any, a tunnel survives the loss of its owner or of its standby, but not of both.
- Without the store, nothing fails over once half of the remaining nodes are lost at one stroke, unless the owners have tie-breakers, which [now vote](reaching-a-seal-quorum.md). The survivors cannot tell that from a partition.
- Without a scheduler, nobody declares an owner failed whose seal quorum is dead too.
