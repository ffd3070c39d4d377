# The repeat of an applied change got a 4xx status

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** A `POST` was repeated with its `Idempotency-Key` after another client had deleted the resource. It got 404, which says that it had changed nothing.

**Cause.** The handlers read the current record before and after the stored outcome. So any later change could fail a repeat: a deletion, an operator's lock,
a token that became read-only, or a node that left.

**Fix.** If a handler refuses a request whose stored outcome is a success, the response is the resource as it is now, or 204 if it is gone.
Storing each response was rejected: a network's can have 1 MB, and a token's has its secret.

Two refusals remain, since a success would be the wrong answer. A token whose secret can no longer be derived gets 409. A move that a deletion or a later move
overtakes while it waits gets 404 or 409.

**Tests.** `ConcurrentRequestsTest.RepeatOfAnAppliedChangeSucceedsAfterADeletion` and `RepeatOfAnAppliedChangeSucceedsAfterAnOperatorsLock`.
