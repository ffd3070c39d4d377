# A cut between two sites cost 10 s and the SAs

**Found by** an independent test, which cut the link between two sites or failure domains while a third reached both.

**How it showed.** The evicted side's tunnels stopped for 10 s, and then got new child SAs.

**Cause.** The seal quorum of an evicted owner was on its own side. With sites of several domains, that is chance. With two domains, the owner had replaced its silent witness by nodes of its own domain,
which dropped the tie-breaker. The scheduler reached those witnesses, so it recorded the ledger as sealed and not as lost. But a claimant relayed only through its own witnesses, which were on its side, and gave up after 9 s.

**Fix.**

- Every controller relays claims and release requests too. A controller's witness sends datagrams of at most 1,232 bytes, and dropped larger ones, so it now relays whatever size has arrived.
- An owner does not move its seal quorum into its own domain while its silent witness is still a member of the pool. The relays alone cure the cut. But a domain that lost its other link 0.8 s later took its ledgers with it.

**Cost.** A claim without a result after 80 ms gets one more copy for each controller. After a cut, an owner's rounds go to its tie-breaker until one side is evicted.
If only the nodes of two domains are separated, one side is now evicted. Before, both stayed, and neither could survive the loss of its domain.

**Tests.** `LongSingleFaultTest.CutBetweenTwoSitesKeepsEverySa` and `TwoDomainTest.DomainThatLosesItsLinksInTurnKeepsEverySa`, each with a mutant, and `TieBreakerSocketTest.RelaysClaimsThatFillAJumboFrame`.
