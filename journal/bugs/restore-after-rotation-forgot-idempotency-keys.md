# After a key rotation, a restore into an empty store forgot idempotency keys

**Found by** an independent model tester of the operator's tools.

**How it showed.** The master key was rotated, every disk was lost, and a backup was restored. The repeat of an earlier `PATCH` then replaced a later pre-shared key.

**Cause.** A request's ID is an HMAC under the cluster's first master key, which is the first retired one. The restore kept the empty store's list of retired keys,
so the backup's outcomes were restored, but no request matched them. `store rotate-key` would also have accepted a key that the backup had retired.

**Fix.** A store without tenants, or with a damaged cluster record, puts the backup's retired keys before its own. The backup's current key is among them if the store has another one.

**Cost.** `store repair` on such a store also erases the logs, as on any store with a retired key.

**Open.** A new store that already has tenants remembers requests under its own first key, and a cluster derives IDs from one key only. Taking the backup's would forget the more recent requests instead.
An ID cannot be converted, because the store has only the HMAC. Looking a request up under several IDs needs a change of the scheduler's protocol, and was not built
(`RestorePlanTest.KnownIssueNewStoreWithTenantsKeepsTheRequestIdKeysOfBothSides`).

**Tests.** `RestorePlanTest.EmptyStoreGetsTheRequestIdKeyAndTheRetiredKeysOfTheBackup` and `EmptyStoreGetsTheRequestIdKeyOfABackupFromBeforeARotation`.
