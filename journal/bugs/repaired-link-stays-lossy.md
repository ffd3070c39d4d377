# A repaired link stayed lossy while another link was lossy

**Found by** an independent model tester of the [previous fix](lossy-link-found-late.md), which caused it.

**How it showed.** Two nodes' links lost 30%. After the repair of one, its node stayed out until the other was repaired too.

**Cause.** A link with repeated loss raised the sum of four other links to 20 in every round, to measure them. A lossy link recovers only at a sum of zero.

**Fix.** Only a link's own losses raise its sum while it is lossy. A link whose report is confirmed stops measuring others 2.7 s after its verdict. The tester's repaired node now returns in 1.4 s.

**Test.** `TwoLossyLinksTest.RepairedNodeReturnsWhileTheOtherLinkIsLossy`.
