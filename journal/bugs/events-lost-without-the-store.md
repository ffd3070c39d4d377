# Tunnel events of a store outage were lost

**Found by** a review, and reproduced by an independent test.

**Symptom.** A child SA was refused while the store was down, and `tunnel events` was empty afterwards. A wrong key got neither a response nor an event.

**Causes.** The log repeated a write only after a conflict. And a refusal first waits until the mirror is current, with no fallback.

**Fix.** Events wait in their bounded queue while the store is unreachable. A write without an answer is repeated unless the record shows its events, so no count doubles.
A wrong key is recorded without the store. It is also answered if every controller of the last roster is in service, because each reports its revision, and so no confirmed change can be missing.

**Rejected.** Answering whenever the store is unreachable. A device does not retry after AUTHENTICATION_FAILED, so a controller in a minority would lock out every tunnel that the majority has created since.

**Elsewhere.** The connection log already repeats such writes. The [transfer history](failover-missing-from-history.md) had the same kind of loss.

**Cost.** None. The events appear when the store returns.

**Tests.** `TunnelEventLogTest.EventIsStoredOnceAfterWritesWithoutAnAnswer` and `WrongKeyWithoutTheStoreIsRecordedAndAnsweredIfNoControllerIsAbsent`.
