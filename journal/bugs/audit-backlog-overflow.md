# Audit entries were lost during an outage of the store

**Found by** a model reviewer of the manual, which admitted it.

**How it showed.** While the store is full or has no scheduler, secrets can be read, and requests are refused with 403. Their entries wait in the controller.
Those beyond 1,000 per tenant were dropped, so a thief could first fill the backlog and then read unrecorded.

**First fix.** The backlog dropped nothing, and a call that would overflow it got 503. But controllers have no disk, so the backlog was still lost if its
controller died, or restarted for [a repair](repair-loses-audit-entries.md).

**Fix.** There is no backlog. `ApiCall::send_response()` holds a response until the store has the call's entries, and sends 503 if it does not confirm one.
`cluster forget`, whose change the scheduler does not make, stores its entry before the change.

**Cost.** A secret read or a 403 takes one commit longer. No secret can be read or exported while the store is down or full. A call that got 503 may have an entry.

**Tests.** `StoreFaultTest` and `test_audit_entry_survives_outage_and_loss_of_its_controller`.
