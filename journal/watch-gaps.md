# Events that etcd omits from a watch

## Problem

etcd documents that a watch never drops events within the history that it has, and that it cancels a watch whose history is
compacted. The watcher relied on both. Debian 12 has etcd 3.4.23, which keeps neither for a slow watcher. A controller that was
paused, and resumed behind a slow link after a compaction, accepted a revoked token for good. `tests/test_store_integrity.py` repeats
that: release 0.2.0 lacked a tenant in 2 of 4 runs with later writes. It never failed with the loopback interface's buffer sizes, with
which etcd's queue has room for the cancellation.

## The client's assumptions, against etcd's guarantees and `mvcc/watchable_store.go`

| Assumption | Result |
|---|---|
| A compacted watch is cancelled | False if the stream's queue is full then (etcd issue 17529). The watch continues at a later revision. |
| A revision arrives whole | False for the compacted revision itself, which loses its deletions (etcd issue 18089). A new stream already started one revision earlier, but a slow one resumes wherever it was. |
| A page of 16 keys arrives within the 2 s of a call | False at 400 kB/s with networks of 2,000 routes: a controller had not reloaded after 180 s. Pages now shrink to one key, and only a compaction restarts the snapshot. |
| Events are ordered and unique, and a response never splits a revision | Holds. |
| Ranges and transactions are strictly serializable | Documented. The periodic read and the at-most-once batches need nothing else. |
| A watch has no bound on its delay | Documented, and handled: a silent stream is replaced. |

## Detection

The watch covers every key, so its revisions are consecutive, and a gap in the middle is one comparison. A gap at the end leaves
the stream silent while a read shows the store ahead. Its replacement starts at a compacted revision, and is cancelled.

A revision without its deletions is consecutive, so it needs more:

| Option | Verdict |
|---|---|
| Store the number of deletions in the batch's slot key | Not known when the batch is built: it depends on each transaction's outcome. |
| Reload whenever a compaction passes the last verified revision | `store repair` compacts the latest revision, so it would make every controller reload at once. |
| Compare the number of keys periodically | etcd visits every key to count them. |
| Read one key at the last verified revision after each linearizable read, and compare the number of keys only if it is compacted | Chosen. An idle store costs nothing. |

That check first ran on a timer, so a revoked token could work for 250 ms. A read now completes only once its revision is verified, which costs a
second round trip if the store has changed. One request cannot do both, because the compaction may come between its response and the watch's event.
