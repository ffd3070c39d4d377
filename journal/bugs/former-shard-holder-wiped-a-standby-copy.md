# A former holder of a shard wiped a standby copy

**Found by** an independent tester, by reading.

**How it showed.** In unit tests. A controller that resumes with old placements takes a valid standby copy for obsolete, and wipes it. The tunnel could then not fail over without a controller.

**Cause.** A node refuses a wipe only if its copy has a later store revision, and revisions stand still in a store outage. Only the wipe's sender got the answer, so the shard's holder still counted on the copy.

**Fix.** A controller keeps a copy for a later epoch than its placement's. Within one epoch it cannot tell which standby is newer, so a node reports each wiped copy to every controller, and the holder sends a needed one again.

**Cost.** One status for each controller when a standby changes, instead of one in all.

**Tests.** `TunnelPlacementTest.ControllerKeepsAStandbyCopyOfALaterPlacement` and `NodeAgentTest.EveryControllerLearnsOfAWipedStandbyCopy`.
