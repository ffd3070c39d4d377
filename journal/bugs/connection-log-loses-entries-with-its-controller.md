# The connection log loses the entries that a controller has not written

**Found by** a model's review of the documented limits of release 0.5.0. It is open.

**How it shows.** After a controller's death, the log lacks the connections and disconnections of its shards' last second. During a store outage, it lacks all since the outage began.

**Cause.** Only the shard's holder derives entries, and it [writes them in batches](../connection-log.md).

**Attempt.** In one build, every controller kept a copy of each entry. One that got the shard read the tenant's later chunks, and wrote each copy that it did not find there.
That recovered the entry of a dead controller, but failed `EntryOfAControllerThatWasCutOffIsStoredOnce`: a holder that was only cut off wrote its own entry afterwards, so the log showed two connections.
The former holder cannot just drop its entries, because a successor that has just started has no copies.

A fix needs an ID in each stored entry that all controllers derive alike, and every late write must first look for it. That changes the stored format, and was not built.

**Test.** `KnownIssueEntryOutlivesItsController`.
