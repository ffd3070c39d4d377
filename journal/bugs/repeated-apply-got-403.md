# The repeat of an applied `/v1/apply` got 403

**Found by** an independent model tester of recent fixes.

**How it showed.** The token became read-only between the attempts.

**Cause.** The router refused the token before the handler could recognize the repeat.

**Fix.** The handler checks write access: for the request if no change of it is applied, and for each resource.
An independent model tester of this fix found that the latter refusal was not audited. It now is.

**Test.** `ConcurrentRequestsTest.RepeatOfAnApplyChangesNothingAfterItsTokenBecameReadOnly`.
