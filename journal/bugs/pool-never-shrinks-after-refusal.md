# One refusal stops all scale-in

**Found by** an independent model tester of capacity. With one node drained by the operator, a refused tunnel was told that "the pool is growing", and the pool kept 6 nodes where 3 sufficed.

**Cause.** The refusal requested `max_nodes`, and the request ended only when that many nodes were active. A machine that never starts had the same effect.

**Fix.** A request is limited to the nodes that can enter service, and the refusal mentions growth only if there is such a node. A request also ends after twice `start_timeout`.

**Tests.** `SmallPoolTest.ShrinksAfterARefusalWhileANodeIsDrained` and `ShrinksAfterARefusalAlthoughAMachineNeverStarts`.
