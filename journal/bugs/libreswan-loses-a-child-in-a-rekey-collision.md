# A rekey collision can stop a Libreswan's child SA (open)

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of prefix changes.

**Symptom.** With a `child_lifetime` of 20 s, both ends rekeyed at about the same time. In three runs, a pair of prefixes then stopped until the run ended, 29 to 62 s later. The tunnel showed `up`.

**Cause.** Libreswan 4.10 starts its own rekey while it computes the answer to the gateway's. It then discards the gateway's response, refuses the gateway's retransmission, and sends on an SPI that the gateway has dropped.
The gateway's rekey of the child that the device never installed gets CHILD_SA_NOT_FOUND. By the code, that counts as temporary while the child is unconfirmed, since the response that created it may merely be late, so no new child is requested.

**Open.** No fix was built. The one to try: bound those retries by the time for which a peer retransmits, and then replace the child. It is not known whether Libreswan accepts a new child in that state.

**Test.** `PolicyEnforcementTest.KnownIssueSuccessorThatThePeerDiscardedIsNotReplaced` shows the gateway's part, and is expected to fail.
