# With a current etcd, a full store could not start or be repaired

**Found by** a review of etcd's source.

**Cause.** The gateway passed etcd's alarm by nesting its puts. etcd 3.5.33, 3.6.14 and 3.7.1 charge those too. A member that starts without a quorum records that start before it serves clients, so it retried for ever, where `store repair` could not reach it.
Controllers could read the store, so they waited for writes that never succeeded.

**Fix.**

- The private etcd of such a start, or of a rebuild, has no quota. The member clears the alarm, and writes a plain put. The next write or barrier raises the alarm again if a file is above the quota.
- A barrier finds out whether etcd refuses nested puts. Controllers then run as in an outage of the store, which needs no write, and the API still answers reads.
- The conversion of an old store, and the end of a generation after a rollback, wait for `store repair`, which needs no controller and no put before it has freed the space.

Nested puts stay for the versions that accept them, because controllers and nodes can then also start in a full store.

**What was not tested.** No build of a current etcd was available. etcd 3.4.16 stood in for it, because it also refuses nested puts while its file is above the quota. With it, a store above its quota formed no quorum before the fix, and forms one now.
It also refuses requests without a put, which a current etcd accepts, so the controllers' part is checked only against a model.

**Tests.** `test_store_above_its_quota_starts_and_is_repaired`, whose start no longer depends on the version, and `QuotaBarrierTest` and `StoreThatRefusesEveryPutFailsProbesAndStillSynchronizes`, with a model of both rules.
