# After a restore, every tunnel could stay on one node

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three of four nodes reloaded 2 s late after a restore. A tenant's 24 tunnels, six on each node before, were all on the fourth, and still 40 s after `is_ready`. It also happened without a fault, in two of four restores on two busy cores.

**Cause.** Tunnels are placed on the nodes that are there, and the failback later returns each to the domain that it left. A restore discards the nodes' records, so that domain was unknown and the tunnel never moved.

**Fix.** If its former domain is unknown and expected nodes are missing, a tunnel gets the `original_domain` `*`. The failback moves it once, to the domain with the fewest tunnels per node, if that evens them out.
A scheduler of 0.3.0 finds no domain of that name, and leaves the tunnel.

Waiting for the missing nodes before placing was considered and not built: it delays every tunnel for a node that never returns, and any timeout only narrows the race.

**Cost.** Planned moves, 10 s after the last node has joined.

**Test.** `FailbackPlannerTest.TunnelsOfUnknownNodesSpreadOverDomainsThatJoinLater`.
