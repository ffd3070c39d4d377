# The connection log

## Problem

A tenant could not see who was connected when, or who had an address yesterday. Events keep only the latest dozen of a tunnel, and merge repeats. At 1,000 sign-ins a second, a key for each entry
would add 2,000 writes a second to the store, and every controller would mirror them.

## Options

None of the rejected ones was built. Their figures are estimates.

| Option | Result |
|---|---|
| More events | Each write replaces the whole record, and every controller holds it. There is no order for a cursor |
| One log for the cluster, as for usage | A batch every second from three controllers is 1.8 million index entries a week in each mirror. A small tenant's page would read the batches of all others |
| **Chunks for each tenant**, unmirrored and compressed, with one mirrored record that has their range of numbers | Chosen. A page reads only its tenant's chunks. A controller writes at most 64 chunks a second, apart from repeats after a conflict, and under load the chunks grow instead |

In `ConnectionLogTest`, two controllers store 10,000 entries of one tenant, at 1,000 a second, in at most 22 transactions.

## Decisions

- Entries follow the committed session record, and not IKE's events. The events also fire for a reauthentication's old SA, and again when a step is repeated after a takeover.
- Every controller derives each entry, and keeps it until it reads the same change in the log. The holder of the tunnel's shard writes it, because it knows the reason of a disconnection.
  Another controller writes its copy when it gets the shard, or after 30 s with a store. At first only the holder had an entry, which [lost and repeated entries](bugs/connection-log-loses-entries-with-its-controller.md).
- A controller appends only directly after the last chunk that it has read, so no entry is stored twice, also if a write had no answer.
- An entry names its change by the tunnel's uid and the two versions of the session record between which it happened. Two entries of one kind are the same if those ranges overlap.
  One version would not do, because a controller that lags skips versions. An ID in the session record would do, but every commit and every node would carry it.
- Each chunk has a random tag, which is in each cursor. After a restore, a cursor is refused instead of skipping entries.
- Failed sign-ins are not entries. A stranger could otherwise push a tenant's history out of the budget.
