# Both sides of a partition ran one tunnel

**Found by** an independent test that splits the processes into random halves.

**How it showed.** With most nodes on the side without the store, devices got different requests under one message ID. Up to 13 of 21 tunnels were dead 20 s after `is_ready`, while their liveness checks passed.

**Cause.** The scheduler took the unreachable ledgers for lost, so its side continued from the stored records. The other side still committed records on those ledgers.

**Fix.** A recovery needs a quorum that excludes the quorum which the message of an unstored record needs. [Session quorums](../session-quorums.md) has the options, two faults that the first version showed, and the cost.

**Tests.** One simulator seed in 32 is such a split. The mutants `recovery_without_quorum`, `message_without_commit_quorum`, `quorum_returns_at_once` and `uncommitted_proposal_adopted` each remove one rule.
`QuorumTrackerTest`, the tests of `SessionCommitterTest` that name a quorum, and `SessionReplicaTest.NextTenureGetsTheChildSasThatAnotherLineageOmitted` cover the parts.
