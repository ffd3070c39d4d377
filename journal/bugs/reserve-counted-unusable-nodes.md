# The reserve of the full pool counted nodes that cannot run

**Found by** a model's review of the [previous fix](extra-rate-booked-beyond-pool.md), which caused it.

**How it showed.** An inventory of two domains of ten nodes with `max_nodes: 6` got a `failure_domain_size` of 10, which exceeds the pool. In virtual time, twelve running nodes of 1 Gbit/s in twelve domains
admitted 9 Gbit/s instead of 11 with a `failure_domain_size` of 3, as they would after a drain of the large domain.

**Cause.** The pool's size left out drained nodes and those above `max_nodes`, and its reserve did not.

**Fix.** The generated value omits nodes above `max_nodes`. Admission reserves at most the largest running domain plus all stopped nodes that the autoscaler may start.
It does not know the domains of stopped nodes, so after a drain it can still reserve more than is needed.

**Tests.** `test_failure_domain_size_omits_nodes_above_max_nodes` and `LargeDomainTest.ReserveCountsNoDomainThatTheStoppedNodesCannotFill`.
