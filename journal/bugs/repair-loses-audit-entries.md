# A repair loses waiting audit entries

**Found by** an independent model tester of the operator's tools.

**How it showed.** None of three secret reads during the outage was in the audit log.

**Cause.** In a new generation, each controller executes itself again, which discards `AuditOutbox`.

**Fix.** No entry waits in a controller any more: [the response waits for its entry](audit-backlog-overflow.md).

**Test.** `test_repair_keeps[audit_entry]`.
