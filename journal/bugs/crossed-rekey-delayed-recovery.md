# A crossed rekey kept a tunnel down after a crash of the whole cluster

**Found by** the project's audit, in one of 21 short runs on a busy host.

**How it showed.** One tunnel still lost packets 3 s after the cluster was ready again, and recovered 2 s later.

**Cause.** The gateway replaces each child SA after such a crash. The device's IKE rekey had become due meanwhile, so each end answered the
other with TEMPORARY_FAILURE. The gateway then waited 1 to 3 s, as for any rekey, although the child carried no packets. By calculation, with a retransmission
before it, that can exceed the audit's 3 s on an idle host too. The slow device of that run added about 2 s.

**Fix.** The first retry for a discarded child follows after 0.33 to 1 s. Later ones keep their delay, so the cost is that one earlier request.

**Test.** `ChildExchangeTest.ReplacesADiscardedChildWithinASecondOfACrossedIkeRekey`.

## Several collisions in a row

In 2 of 10 short runs at a load average of about 200, a device's IKE rekey crossed two and three requests of the gateway. The device took up to 0.4 and 2 s for an answer, and the tunnel resumed 1 and 3 s late.
How soon a device answers is a wall-clock limit. After a severe fault, the untimed audit therefore starts its 3 s only when `cluster show` lists no tunnel that has yet to resume.
The gateway stops listing those that await their devices 5 s after the last progress. The timed audit is unchanged, and can still fail in this way.
With four devices that refused every rekey for 3 s after the restart, the untimed audit failed before, and passes now.
