# The nodes' loss counted against a healthy front end

**Found by** CI, in `LossyLinkTest.NodeIsDrainedInTimeBesideBackgroundLoss`, after other changes had altered the trace of its seeds.

**How it showed.** One of four nodes lost 30%, and the others 6%, to both front ends. The scheduler evicted a front end.

**Cause.** `LossJudge` reduced each front end's report to the ratio that most of its links reach, and compared those. The evicted one had measured 28, 8, 6 and 5%.
Its sibling had measured 37 and 5% to the first and third of these nodes, and no lost probe yet to the others. So its ratio was zero, although it confirmed half of the loss.

**Fix.** The judge compares the links to each node. A front end is lossy only if most of its links lose much more than one sibling's link to the same node.
The test failed in 2 of 600 further seeds before, and in none after. A front end that loses 30% was evicted in time in each of 201 seeds.

**Cost.** By reading: a lossy front end stays while half of the nodes lose a similar share to every sibling.

**Still open.** A link on which the sibling has lost no probe counts as lossless, however few it has sent. So light loss can still evict a front end if its sibling has noticed it on a minority of the links.
The scheduler would have to request a measurement from the sibling, which needs a new message and was not tried.

**Test.** `MembershipFailureTest.LossThatASiblingAlsoMeasuresDoesNotCountAgainstAFrontend`.
