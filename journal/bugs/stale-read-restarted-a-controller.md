# A stale read of etcd restarted a controller

**Found by** a review of etcd's changelog.

**Cause.** Before 3.4.42, a linearizable read can be stale after a member's pause. The periodic read has no barrier, and a revision below the watch's counted as a store that was replaced.

**Fix.** A read that contradicts the watch is repeated behind a barrier, and only that answer counts.

**Test.** `EtcdStoreTest.StaleReadIsNoLossOfHistory`.
