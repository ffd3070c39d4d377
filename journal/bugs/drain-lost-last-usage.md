# A drain lost the last counts of its tunnels

**Found by** an independent model tester of capacity and scaling.

**How it showed.** The totals of a tunnel were too low after its node had been drained and stopped.

**Cause.** A node counted as drained once no record named it. It sent its last counts 100 ms after a tunnel had left, at most 16 KiB of them unasked, and kept
the only durable copy until the scheduler had stored them. An operator or the autoscaler could stop it before any of that.

**Fix.** A node's status says whether it has unstored counts, and it sends one at once when a departure changes that. Until they are stored, neither the API nor the
autoscaler takes a live node for drained.

**Cost.** A drain of a node with traffic takes as much longer as the totals are old: a few seconds, and up to 33 s with 60,000 busy tunnels.

**Tests.** `test_drained_node_has_no_unstored_counts` and `AutoscalerTest.StopsNoNodeWithUnstoredTraffic`.
