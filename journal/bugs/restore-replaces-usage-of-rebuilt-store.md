# A restore replaced the usage of a rebuilt store

**Found by** an independent model tester of [the fix that keeps a store's history](restore-erased-history.md).

**How it showed.** A store started empty, and a new tunnel carried 20 packets. The backup had 100 packets of another tunnel in the same chunk and
hour. After the restore, the 20 were gone.

**Cause.** `plan_usage` took each chunk from the side with more packets.

**Fix.** For each hour and name, it adds what the backup has beyond the store, as closed records, and deletes none. Totals merge by tunnel, and the
store's open accounts close in that transaction.

Closed rows have no uid, which would take 9 more bytes each and break the 3 days of retention. So two tunnels of one name in one hour gave the larger count
instead of the sum, until a store that started empty [got whole records](second-restore-loses-usage.md).

**Test.** `RestorePlanTest.KeepsUsageOfAnotherTunnelInARebuiltStore` and the four after it.
