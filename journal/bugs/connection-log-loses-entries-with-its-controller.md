# The connection log loses the entries that a controller has not written

**Found by** a model's review of the documented limits of release 0.5.0. An independent test of clients found two more effects.

**How it shows.** After a controller's death, the log lacks the connections and disconnections of its shards' last second. During a store outage, it lacks all since the outage began.
A planned stop did the same: 3 of 9 sessions had no entry. A controller that resumed from a pause of 7 s logged each connection and disconnection of that time again, for 8 of 8 offices.

**Cause.** Only the shard's holder derives entries, and it [writes them in batches](../connection-log.md). A controller that resumes still takes itself for the holder, and nothing identified an entry.

**Attempt.** In one build, every controller kept a copy of each entry. One that got the shard read the tenant's later chunks, and wrote each copy that it did not find there.
That recovered the entry of a dead controller, but failed `EntryOfAControllerThatWasCutOffIsStoredOnce`: a holder that was only cut off wrote its own entry afterwards, so the log showed two connections.
The former holder cannot just drop its entries, because a successor that has just started has no copies.

**Fix.** Each entry names its change, every controller keeps a copy until it has read that change in the log, and each write follows a read of all new chunks. The [design](../connection-log.md#decisions) has the rules.

**Cost.** An entry has a new optional field of about 25 bytes before compression. Every controller reads every chunk once, and remembers its changes for one to two minutes. The copies can double the memory of waiting entries.

**What remains.** The last second is still lost if all controllers stop within it, as the only one of a small cluster does (`KnownIssueEntryOutlivesTheOnlyController`). An entry that is written from a copy has no reason.

**Tests.** `EntryOutlivesItsController`, `EntryOutlivesItsControllerIfTheNextHolderHasNoCopy`, `ControllerThatResumesRepeatsNoEntry` and `EntryOfAControllerThatWasCutOffIsStoredOnce`.
