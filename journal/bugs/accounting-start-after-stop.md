# A RADIUS server got a Start after the Stop

**Found by** an independent test of clients.

**How it showed.** With controllers that were paused, 7 of 134 sessions ended with a Start, so a server could list them as open.

**Cause.** A controller that resumed sent the Start while it still took itself for the shard's holder, and then left the Stop to the new holder, which had sent it already. The retransmissions of a Start and a Stop were also independent, so any lost Start could arrive last.

**Fix.** A controller that has sent a Start also sends the Stop, if the session ends before that request does or within a minute after it. That Stop waits until the Start is answered or has failed.

**Cost.** A Stop can wait for a retransmission of the Start, which is at most 30 s away. A short session whose shard moves can get a second Stop.

**Tests.** `RadiusTest.RepeatedStartIsFollowedByTheStop` and `FormerHolderThatHasSentTheStartAlsoSendsTheStop`.
