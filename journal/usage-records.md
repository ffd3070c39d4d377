# Usage records

## Problem

A tunnel's totals ended with the tunnel and had no periods, so nobody could bill from them. Hourly records of 60,000 tunnels are
1.4 million rows a day, and every controller keeps the whole store in memory.

## Counting once

Only the last option was built.

| Option | Verdict |
|---|---|
| Nodes report by hour, with cursors of their own | A second exactly-once protocol, which depends on the nodes' clocks. |
| Counters of the open hour beside the totals | Doubles every write of the totals, which are already 30 s old at full scale. |
| Usage is the totals less a baseline | Chosen. The baseline is written about once an hour, in the transaction of the totals, so it inherits their exactness. |

An account holds the tunnel's names and its baseline. When the tunnel is deleted, it also takes the final totals, until its hour is
closed. Sessions start and end all the time, so changed accounts go into a small second record, until they are an eighth of the chunk.
The first sketch tracked versions of each account to know what was stored. Comparing with the controller's copy of the store replaced
that: a write with an unknown outcome is then simply planned again.

A node's last report can arrive after the tunnel's record is gone, so the scheduler keeps deleted tunnels' names for 10 minutes. Usage
is lost only if a tunnel is deleted and the scheduler fails before the tunnel's account was stored.

Two things went wrong at first. Accounts shared the totals' 128 KiB/s, which made the first pass over 60,000 tunnels take 44 s against a
limit of 40, so they have their own 256 KiB/s, used in about one pass an hour. And a tenant reuses its released indexes, so its ended
sessions all fall into one chunk, which would have outgrown a transaction. A chunk now closes early at 1,152 accounts.
It can close only once between two writes, so further reports wait on their nodes. Each has at most 128 tunnels, or it might never fit.

## Size

Closed rows stay serialized, with offsets for a binary search by tenant. With names of 12 and 11 characters and 4 to 8 GB an hour in each
direction, a row takes 59 bytes in a controller (`UsageTest`, 6,000 tunnels). That is 3.5 MB an hour for 60,000 tunnels, and 3 days in 256 MiB.
Retention counts bytes and stored hours, not age, so a wrong clock deletes nothing. Daily sums would reach further back, and are not built.

One run with 72 synthetic hours of 60,000 tunnels, restored into a local cluster on a heavily loaded machine: etcd had 250 MB, and a
controller 416 MB instead of 39, with a peak of 691 MB while it loaded. One tenant's 72 hours took 0.27 s, one hour of every tunnel as CSV
2.2 s, a backup 6.5 s and the restore 13.7 s.

Only operators can read usage: a tenant's name can be reused, and a row does not say which tenant of that name it was.
