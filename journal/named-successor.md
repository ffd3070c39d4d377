# Counters go only to a named successor

## Problem

The store held a failed owner's sealed counters, chose who got them, and said which child SAs were new. A store that returned to older data did all three again.
[`RollbackGuard`](bugs/old-sa-restarts-at-zero.md) looked for evidence afterwards, and two cases left none:

- A state from the middle of a failover gave one sealed ledger to a second worker.
- A state that awaited the response to a rekey derived the same keys again from the repeated response, as a new SA. With every process restarted, 60 sequence numbers repeated, and 60 of 60 replays were delivered.

## Design

[The architecture](../docs/architecture.md#the-named-successor) describes it. The store now makes only requests. A wrong one costs a rekey.

| Question | Option | Verdict |
|---|---|---|
| When is the successor named? | In advance, as the standby. Each change reaches all three witnesses before the next starts | A dead witness blocks every change of standby. Losing owner and standby together needs a rekey, and so does an owner's death soon after its standby's |
| | Once. A planned move names it while the source still forwards, and otherwise each witness names the first claimant | Chosen. The field never changes, so it needs no version. Two claimants can split the votes, which costs a rekey and needs a second fault or a rollback |
| Who asks the witnesses? | The controller, which passes the answers on | Keeps a failover dependent on the controllers, and adds two hops |
| | The worker, in datagrams, and through its own witnesses if that fails | Chosen. A failover no longer waits for the scheduler's seal and its write |
| What does a new SA name? | One worker | A rekey that crosses a move would be void, against P4 |
| | A lineage | Chosen. The right to start the SA moves with the counters |
| How does a lineage start an SA only once? | The highest serial number that it has started | The two SAs of a rekey collision arrive out of order, and the older would be void |
| | Its entries, and the highest serial number that it has deleted | Chosen. An SA is replaced needlessly only if a younger one comes and goes during its exchange |
| Who fixes the origin of a handshake's first child SA? | The shard | Its keys depend only on IKE_SA_INIT, so a replayed IKE_AUTH after a rollback would get another origin |
| | The controller that answered IKE_SA_INIT, once and in memory | Chosen. Its backup cannot know that choice, so it names no lineage, and the SA is rekeyed at once |

Three holes showed only when the store was taken to be arbitrary:

- **An old witness set.** The store could name a set that the owner had left, with outdated counters. The owner now decides which sets count, by joint consensus in its update header.
  It cannot retire a set that has lost its write quorum. It could not tell a dead witness from one that is cut off and later gives its copy to a claimant, so it gives up its counters.
  The survivor of a pool of two nodes used to keep its SAs, and now rekeys. So do the survivors of two failure domains.
- **A witness that has freed the ledger** and then gets part of it again. Its answer says when it freed it, and counts only for sets that started later.
- **A deleted entry** that one witness has dropped, while another has an outdated value. The claimant ignores entries that are older than the latest checkpoint of any answer.

A round can span datagrams, so a sealed ledger may have a tenure's entry without those of its SAs. A missing entry would mean an unused SA. So a tenure is marked complete one round
after its registration, packets do not wait for that, and the predecessors are kept until then.

The simulator found a fourth, once in 10,800 seeds. During a partition, the scheduler replaced a proposed set because of a status that the owner had sent before it got that proposal.
The owner had meanwhile moved its ledger there, so after its eviction the claimant asked the wrong witnesses, and the child SA was rekeyed. A proposal is now replaced only
after a status that has seen it. The owner could still move while such a replacement was being stored. [Witnesses that name their successors](owner-chosen-witnesses.md) closed that, and a tie-breaker keeps the SAs of a pool of two.

## Models

`scripts/check-models.sh` searches both exhaustively. Neither has a store: any command may arrive at any time.

| Model | States | Mutants, each of which violates an assertion |
|---|---|---|
| `successor.pml`: three tenures and one SA | 10,896,982 | 13 |
| `witness_quorum.pml`: one ledger, two witness sets and two claimants | 695,372 | 6 |

They replace `standby.pml`, whose rules about the store no longer affect safety. The checkpoint rule is outside both, and has a unit test.
The first version of `successor.pml` failed, because it let a claim stand in for the commit of the owner's own choice. The code never does.

## What stays

`RollbackFence` and the history marks no longer guard P1 or P2, but they cannot be deleted. A node or front end that outlives a rollback ignores lower epochs and revisions, so its tunnels would
show `up` and obey nothing. Nodes now keep a mark too, so any one survivor that has seen a lost write ends the generation.

**Cost.** A ledger record grows from 31 to 39 bytes, so a datagram of 1,472 bytes holds 33 instead of 43. Each tunnel has one more entry, which changes only in a move.
