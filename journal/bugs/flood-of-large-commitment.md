# A flood from a tunnel with a large commitment takes other tenants' packets

**Found by** a model's virtual-time test of the flood filter, and until now a known limit. A tunnel that commits 55% of a relay's thread floods beside two others: 105,324 datagrams overflowed the shared queue.

**Cause.** Two allowances grew with the commitment, while the thread and its queue do not.

- A flooding flow passes 1.25 times its bucket's rate, which is 1.25 times its commitment. That left nothing to drain the queue, and at 75% it overflowed in 22 of 24 seeds.
- A burst of 20 ms counted as committed however full the queue was. The queue filled before the thread had read that much, and until then the flood had no rule.

**Fix.** While a backlog drains, the rules pass at most 85% of the thread's rate, and large flooding flows give up their margins for that. In a nearly full queue a burst is at most 256 packets.
The first change alone left 84,971 overflows. Applying it to small flows too cost them committed packets, so it stops at 2,000 messages a second.

**Cost.** In a queue that is over half full, a tunnel that commits over 10,000 packets/s gets a shorter burst. Nothing changes without a backlog.

**Tests.** `FloodOfTunnelThatCommitsMostOfTheThreadSparesOthers` and `FloodOfTunnelThatCommitsAllThatIsAdmittedSparesOthers` in `FloodLimiterTest`. Both pass for 24 of 24 seeds. The fix was not measured on real processes.
