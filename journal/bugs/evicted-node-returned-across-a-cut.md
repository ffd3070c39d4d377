# An evicted node returned during the cut, and got tunnels

**Found by** an independent test, which separated two of three sites. The enumeration of single faults reproduced it.

**How it showed.** The outage was either about 1.3 s, or 2.75 to 3.2 s. No SA was lost.

**Cause.** A node that witnesses report gets no hold-down, so it was active again after 60 ms, with witnesses on its own side. Joining tested its links to the scheduler and the witnesses, but not those to front ends.
The front end across the cut reported the new owner only after 1.5 s, and that report had to last 0.9 s.

**Fix.** Each front end lists the joining nodes that answer it. A node that was a member before becomes active only once every front end of the pool lists it. A front end that is silent or cut off does not count.
Neither does any while no node is active, because no report could then decide between two front ends.

A hold-down of 2.1 s for every such eviction was rejected on paper. A cut can cost owners on both sides their write quorum, and those of the side that stays are needed at once.

**What failed.** Nodes now stayed in the state of joining for longer. A front end declared one of them failed in a poll and removed it from its table, so it was never heard again (case 1084 of the enumeration). Front ends no longer poll for a joining node.

**Cost.** An evicted node returns one or two statuses of a front end later, which are 75 ms apart.

**What remains.** If sites have several failure domains, owners on both sides can lose their write quorum, so both sides have evictions. The nodes of the side that stays return at once.

**Tests.** `MembershipFailureTest.NodeThatWitnessesReportedReturnsOnlyOnceEveryFrontendHasHeardIt`, which has a mutant, and `ipsecgw-sim single-faults`.
