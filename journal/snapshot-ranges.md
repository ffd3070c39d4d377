# Loading a large store, and starting without one

## Problem

At 500,000 tunnels, a controller of 0.4.0 needed 831 s to load the store. Each page asked for 5,000 keys up to the end of the key space, and etcd 3.4 visits
every key of a range to count them, whatever the limit. One pass outlasted the history's retention of 1 min, so compaction restarted it five times.

A controller that started during an outage of the store could not start at all.

## Ranges

| Option | Verdict |
|---|---|
| A fixed list of ranges, such as two digits of each large table | A small store pays hundreds of requests, and the keys of users are not numbers |
| Keys with the shard's index in front, so that a controller loads only its own | Changes every key, and [each controller needs all summaries](controller-scale.md#what-a-controller-holds) |
| A longer retention | The cost stays quadratic, and the database grows |
| Split what remains of a range at the prefixes of the page's last key | Chosen. It needs no state and no knowledge of the keys, and the parts can be read at once |

The response's `count` says whether a split pays. Four requests are in flight, at the revision of the first response. Four fixed boundaries keep the first requests
from visiting the whole store, because etcd applies no write meanwhile. Backups and migrations use the same split.

For 400,000 keys, unbounded pages visit each key 40 times, and the unit test requires under 12. With 100,000 connected tunnels, a restarted controller was ready after 3.9 s,
of which its event loop worked 3.1 s. That is one run, on a machine with a load average of 53 on 32 cores.

## Without the store

| Option | Verdict |
|---|---|
| A serializable read from a surviving etcd member | There may be none, and it lacks the placements and sessions of the outage |
| A copy on the controller's disk | A second durable format, and it is older than any running mirror |
| Copy a peer's mirror, and restart when the store returns | All controllers could restart at once, and lose what is unstored |
| Copy a peer's mirror, and continue its watch | Chosen. The controller is then in the same state as the peer, so no rule about rollbacks is new |

The peer sends pages of 512 KiB, because encoding 400,000 tunnels in one task would make it look dead. Its revision stands still during an outage, so the pages agree.
Sessions that change meanwhile are unstored, and the replicator sends all of those to each new peer anyway. The last page has the peer's history mark, without which the copy could continue
in a store that was rolled back. A controller that restarts itself because of a new generation copies nothing, since its peers may not have noticed yet.

A node still cannot join without the store. That needs a node record which only mirrors have, a controller that directs witnesses without the lease, and a rule for storing both later.
