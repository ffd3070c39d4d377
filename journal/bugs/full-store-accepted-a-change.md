# A full store accepted a change

**Found by** an independent test, after `test_full_quota_is_named_and_one_command_repairs_it` had failed in CI.

**How it showed.** One controller refused `tenant create` with "the store is full". The command tried the next controller, which stored the tenant.

**Cause.** Each controller polled etcd's alarm every 500 ms, and refused changes by its own last poll. A failed poll also cleared the flag. The scheduler's writes pass the alarm, because tunnels need them.

**Fix.** Every API request already waits for a barrier, a transaction that passes through etcd's log. That transaction now has a put behind a comparison that never holds. etcd refuses it exactly when it would refuse a write,
so each request that starts after the alarm sees the alarm, on every controller. Only a barrier changes the flag. The poll and a refused batch merely prompt one.

| Option | Verdict |
|---|---|
| Let etcd refuse the scheduler's transactions that hold a change | The scheduler's model is ahead of the store and cannot undo a change. It would stay queued, and block failovers behind it |
| Check the scheduler's own poll | The window only moves to one controller |
| Read the status at each request | A lagging member answers from an older state, and it costs another call |

**Cost.** None while the store has space. In a full store, a barrier takes two or three calls.

**Tests.** `FullEtcdStoreTest.FirstSynchronizationFindsTheAlarmAndAnOutageKeepsIt` and `QuotaBarrierTest`.
