# An extra rate is accepted that the full pool cannot hold

**Found by** an independent model tester of capacity: 790 Mbit/s was booked on three domains of three nodes, which hold 600. With a drained node, 490 was booked on 400.

**Cause.** The pool at `max_nodes` was taken to have the reserve of the running pool, which scale-in minimizes, and to include the nodes that the operator had drained.
Overcommit, quota headroom and drains made the same two mistakes.

**Fix.** All of them count only the nodes that the autoscaler may start, and reserve the largest domain of the whole pool. A stopped node has no record, and one that never ran was never
seen, so the controller cannot learn that size. `cluster generate` and `cluster up` write it to the controller's file as `pool.failure_domain_size`.
Assuming that stopped nodes are spread over the running domains was rejected: four running nodes would reserve a quarter of a pool of 450.

**Cost.** An existing deployment with an autoscaler and several nodes in a domain must generate its files again. A controller of 0.3.0 refuses the field.

**Tests.** `ExtraRateTest.NodeThatTheOperatorDrainsBacksNoBooking` and `LargeDomainTest`.
