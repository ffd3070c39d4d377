# The usage log

It replaces the design in [usage-records.md](usage-records.md), and the repairs of it that the other entries on usage describe.

## Problem

The scheduler assigned traffic to the hour in which it arrived, and declared an hour final by its clock. Each chunk of totals had one open hour. So late traffic had no
correct hour: after an outage of over 4 minutes past the hour it counted in a later one, and after all clocks had been ahead it counted in the next one. A vote of the
nodes' clocks, ranges of ended hours and a backlog phase each narrowed these cases, and none closed them. Keys repeated in two histories of the store, and a row did not
say which tenant of a name it was. Every controller also mirrored all usage: 416 MB instead of 39 with three days of 60,000 tunnels.

## Who assigns the hour

| Option | Verdict |
|---|---|
| The scheduler, on arrival | The problem above |
| The node reports an age, and the scheduler subtracts it from its clock | A node must sum by hour to bound its memory, so it needs the boundaries anyway. One wrong clock then shifts every tunnel |
| The node, by its clock | Chosen. A wrong clock shifts only that node's traffic, and no rule depends on the order of arrival |

A test of the old design required that a final row never changes, and another that traffic counts in a final hour after all clocks were ahead. No design has both. Now
entries never change, a sum is a query, and `is_final` is a watermark of the nodes' reports that can also move back.

## Where the open hour is

| Option | Verdict |
|---|---|
| Nodes emit one immutable record an hour | A node's death loses up to an hour, instead of 3 s |
| An immutable record for each report | 400,000 rows every 2 s |
| Totals less a baseline, as before | One open hour for each chunk, and two more tables |
| Compressed open batches inside the record of the totals | Chosen. Any number of hours can be open, and the record's cursors already count each report once |

The batches are rewritten with the totals, so the two write budgets of 128 and 256 KiB/s became one of 256 KiB/s. Closing a batch moves it to a new record of the log in the
same transaction. The time of closing affects no sum, so it can follow simple rules: the watermark has passed its hour, it is 70 minutes old, its chunk has over twice as
many rows as tunnels, or the cluster has a new generation. A full chunk refuses reports until it is written. That bounds the scheduler's memory, and leaves a backlog
on the nodes, which have one sum for each tunnel and hour.

## Histories

A record's key has its number and a random tag, and so has a cursor. A restored store reuses the number but not the tag, so a reader gets an error instead of skipping entries.

That was not enough. A backup holds open batches, which the lost history has closed and billing has read. So an entry's ID is that of its batch, drawn when the batch
opens, and its row index. A new generation closes inherited batches without adding to them. Closing them at every takeover of the scheduler would also cover a rollback
that nobody notices, but a flapping lease would then write a full set of rows in each pass, and push the retained hours out. After such a rollback, an ID can stand for
two different counts. A reader that keeps the first bills too little, never twice.

## Reading and discarding

Controllers mirror only an index: a tag, a size and the hours of each record. A query reads the records of one hour and sums them, and the last such sum is kept for the next page.
A tenant's tunnels are in every chunk, so a query for one tenant reads whole hours. Chunks by tenant would avoid that, but one large tenant would outgrow a transaction.

Records are discarded in the order of the log, not by hour. By hour, a late record would be the first to go, before billing has read it.

## Measured

`UsageTest.ThirtyTwoHoursOfFourHundredThousandBusyTunnelsFitTheRetention` stores 4,000 rows with distinct tenants and random counts of up to 4 GB. A row takes 40 bytes,
including the tenant's uid. The old rows took 59 without it. No run has had 400,000 tunnels: the figures for that size are extrapolated from this one.
