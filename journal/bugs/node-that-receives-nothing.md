# A node that received nothing did not fail over without a scheduler

**Found by** an independent test. It had been a known issue.

**How it showed.** A node's link failed in one direction during a store outage. Its tunnels stayed down until the store returned.

**Cause.** Its updates still reached the witnesses, so they objected to its failure in each poll.

**Fix.** A worker that no witness has answered for `failure_timeout` says so in each update. A witness applies and acknowledges such an update, but the worker stays silent to it.
A worker that hears any witness is treated as before, so the two sides of a partial cut still do not seal each other. A worker that stopped sending instead would never learn that the link is back.

**Cost.** One byte in each update.

**Tests.** `StandbyTest.NodeThatReceivesNothingFailsOverWithoutControllers`, which has a mutant, and the one-way cuts of `ipsecgw-sim single-faults`.
