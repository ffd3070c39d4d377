# Bugs found by simulation

Seeds are omitted, because a seed names a run only for one version of the source. Each bug has a test of its own.

## A late admission revived a deleted owner

*Failure finality; about one seed in 5,000.*

The scheduler admits an owner with a transaction whose condition is that its record is absent. The outcome was
unknown, so the scheduler repeated it. The owner became active, failed, was sealed, and its record was deleted, all
within 1.4 s. Then the store applied the first copy, whose condition was true again, and the sealed owner was
`JOINING`. Being the newest record of its name, it would also evict the node's present owner. A node that had not
yet learned of its failure would have got new, unsealed witnesses and could have committed again. No run went that
far, because the check of the store's writes stops a run first.

Absence is the only condition that can become true twice. Each deletion of a node record now also writes
`deleted_owners/<node name>`, and each admission compares that key. One key for the whole cluster was considered,
but every deletion would then conflict with every other deletion and admission, which is quadratic when a large
pool restarts.

Test: `MembershipJoinTest.LateCopyOfAdmissionDoesNotRecreateDeletedOwner`.

## An abandoned handshake deleted the acknowledged one

*Liveness and P3; about one seed in 4,000.*

A peer sent IKE_AUTH, got no answer, and started again. The second handshake was acknowledged. Then the first
IKE_AUTH reached the shard, because a controller had been slow or because someone replayed it within the 30 s for
which a half-open SA is kept. It was no duplicate, so it was accepted, and its INITIAL_CONTACT removed the SAs that
the peer was using. A peer without liveness checks never recovered.

Three fixes were considered.

| Fix | Why not |
|---|---|
| Refuse a handshake whose IKE_SA_INIT saw a lower store revision than an accepted one did | Controllers' copies lag by different amounts, so these revisions do not order two handshakes |
| Refuse every handshake that overlaps with an accepted one | The live one may be the second to arrive, and its peer would retransmit for minutes |
| Accept it, but let it displace nothing | Chosen |

The session record now has the revision by which its latest handshake was stored. A handshake whose IKE_SA_INIT saw
that revision is certainly later. Any other may be abandoned: its INITIAL_CONTACT is ignored, it is dropped rather
than allowed to push an SA over the limit of three, and both IKE SAs get a liveness check. Outbound traffic leaves
the older SA only if that stops answering while the newer one answers.

Tests: `TunnelSessionTest.LateAuthRequestOfAbandonedHandshakeSparesTheAcknowledgedSa` and
`HandshakeTest.AbandonedHandshakesNeitherDisplaceTheLiveSaNorStay`.

## A successor waited for a deadline of another clock

*Liveness; two seeds in 20,000.*

A shard restores a session only when a message arrives or the record's deadline is due. A controller whose wall
clock was days ahead stored a session that had to replace a lost child SA at once, and then lost the shard. To its
successor that deadline was days away, so the tunnel stayed down. The IKE core does move its timers when the clock
goes back, but only in a step, and no step ran.

The record now has the time of its write too. A shard whose clock is over 1 s behind that time treats the deadline
as due. Storing the remaining duration instead would restart every lifetime at each takeover.

Test: `SimulationTest.SuccessorRekeysAlthoughPredecessorsClockWasAhead`.

## A healthy owner was evicted after its witnesses had died

*P3; one seed in about 50,000.*

A drain had left two failure domains, so both witnesses of an owner were in one. That domain was cut off, together
with the store's leader. Without a quorum the owner failed its probes, as designed, and the election delayed the
witness change that would have repaired it. The detector spares an owner whose ledger could not be sealed, but it
counted a witness as live for 900 ms after its last status, and the front ends accused the owner after about
650 ms. The owner wiped its keys, and nobody could seal its ledger.

For this decision a witness now counts only if it has reported within 450 ms.

Test: `TwoDomainPoolTest.OwnerIsNotEvictedWhenItsWitnessesDieWithTheStoreLeader`.

## A late response kept a dead IKE SA in use

*Liveness; one seed in about 75,000.*

After a handshake whose INITIAL_CONTACT is absent or ignored, the gateway sends on the old child SA until the old
IKE SA leaves a liveness check unanswered. That SA still had a request pending. Its response, which the peer had
sent before it restarted, arrived after the new handshake and cancelled the check. The gateway then sent on the
dead SA until its next rekey.

Only a request that is sent after a check was demanded now counts as that check.

Test: `HandshakeTest.ResponseFromBeforeARestartDoesNotProveTheOldSaLive`.

## A node on probation kept a dead witness

*Liveness; 42 seeds in 100,000.*

A node that only front ends had accused stays joining until it passes their probes, which needs a ledger quorum. While
it waited, the scheduler skipped the planning of its witnesses. If its proposed witness died then, it never became active.

Witnesses are now replaced during probation too.

Test: seed 2946, which `make simulation-test` includes.

## Reports that were not bugs of the gateway

- The first P1 and P2 reports were datagrams that the simulated network duplicated *after* they had left a front
  end. That link now loses, delays and reorders, and only the peer's own WAN model duplicates.
- A peer without liveness checks got another NAT mapping while its child SA was lost with its ledger. Nothing can
  reach such a peer, so a workload that rebinds gives its peers liveness checks.
- A peer whose half-open SA dies with a controller retransmits IKE_AUTH for 143 s. Its setup was never
  acknowledged, so no promise applies. Simulated peers start again after 4 to 5 s.
