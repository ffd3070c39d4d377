# An unanswered IKE_AUTH request delays the next handshake

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of clients. **Open.**

**Symptom.** A passive Libreswan was reloaded between the gateway's IKE_SA_INIT and IKE_AUTH requests, while UDP port 4500 was dropped for 8 s. The tunnel stayed down for 146 and 149 s, against 18 s without that reload.
Without the drop, 119 reloads cost at most 6 s each.

**Cause.** Libreswan silently discards a request for the half-open IKE SA that it has deleted, and the gateway retransmits it until `dpd_timeout` before it starts another handshake.

No fix was built. The one to try: a shorter timeout for an initiator's IKE_AUTH request, which must still allow for a slow device.

**Test.** `PolicyEnforcementTest.KnownIssueUnansweredIkeAuthDelaysTheNextHandshake`.
