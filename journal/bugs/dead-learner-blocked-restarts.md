# After one member died while joining, each restart gave up a vote

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

**How it showed.** Of five members, one lost power during its join. Each of the next two that restarted removed itself and could not be added again. The third ended
the quorum, and the store asked for a repair that discards every SA, although no disk was damaged.

**Cause.** etcd allows one learner, and nothing removed a dead one. A join removed its voter before it knew that it could add a learner.

**Fix.** A join adds its learner first, and removes its voter only when [the copy is verified](corrupt-member-spread.md). It removes another member's learner whose port
has refused connections for 3 s, or has not answered for 60 s. That member has lost nothing by it, and starts its join again.

**Cost.** The first join after such a death takes 3 s longer.

**Test.** `test_join_is_killed_at_every_step`, with three and five members.
