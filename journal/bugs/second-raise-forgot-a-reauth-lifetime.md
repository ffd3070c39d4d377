# Two raises of `reauth_lifetime` during a takeover kept a leaked key's session

**Found by** an independent model tester of clients.

**Symptom.** While a dead controller's shards had no owner, `reauth_lifetime` was set to 10 s, to 1 h and to `none`. Up to 4 of 8 sessions of the old key still carried traffic 30 s later.

**Cause.** The tunnel's record kept only the last value before a raise, so the second raise replaced the 10 s before the shard had seen it.

**Fix.** The record keeps the shorter value while the stored session has an IKE SA and predates the earlier raise. Always keeping it would make every later raise end the IKE SAs within 10 s.

The time of the raise is a store revision, which a restore into an empty store left in the future. Every later raise then applied the old 10 s, as an independent model tester of the fix showed.
The tunnel's next update now clears such a value, and an IKE SA takes any other count as a change.

**Tests.** `AdminServiceTest.StoresARemovedReauthLifetime` and `PolicyEnforcementTest.FormerLifetimeAppliesAfterItsCounterWasCleared`.
