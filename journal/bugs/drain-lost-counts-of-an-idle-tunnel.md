# A drain lost the last burst of a tunnel that had become idle

**Found by** an independent model tester of the API's fixes.

**How it showed.** A node was drained within about 0.5 s of a burst and stopped once it showed `is_drained`. Of 202 delivered packets, 102 were counted.

**Cause.** A departure made the node announce its unstored counts only if the tunnel had packets since the last periodic collection. Counts that this collection
had already taken waited for the next status, and the move ended before it.

**Fix.** Every departure counts as one, with or without new counts.

**Cost.** A node that has unannounced counts sends one more status when an idle tunnel leaves.

**Test.** `NodeAgentTest.DepartureOfAnIdleTunnelAnnouncesItsEarlierCounts`.
