# How the scheduler stores changes

## Problem

Names, VNIs, prefixes and capacity must be checked without races, across unknown commit outcomes and takeovers. A client
that moves on from a paused controller must not have its change applied twice. And 120,000 creations must not each wait
for the commit of the one before.

## Ordering

| Option | Result |
|---|---|
| One request at a time, decided on the mirror | Not built: at 2.5 ms a transaction it cannot exceed 400 changes/s. |
| A transaction per request, with locks on names, prefixes and parents | Not built: it needs shared locks and wait lists. Its "key is absent" conditions also hold again after a deletion, so a delayed copy could undo that deletion. |
| Decide on an in-memory model, and write behind it | Chosen. Requests execute serially with no locks, and a transaction needs only two conditions. It costs a second copy of the configuration on one controller. |

## At most once

Every transaction overwrites one of 16,384 commit records with the outcomes of its requests, refusals included. Clients
read outcomes from their own mirror, so there is no response message, and a deposed scheduler cannot answer anybody. The
ring needs no clock and no garbage collection, and a record's revision never repeats, so it also fences delayed copies of
the transaction. A request ID inside each created record would be cheaper, but covers neither deletions nor moves.

## Measurements

Tunnels created per second, 8,000 tunnels on 64 connections, on a local cluster with three store members and three
controllers. The variants ran alternately on a 32-vCPU machine with a load average of 43 to 50.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Check the store before every change; 4 transactions in flight | 2,101 | 1,135 | 1,781 |
| Skip the check within 50 ms of an answer from the store; 4 in flight (chosen) | 2,729 | 2,173 | 1,806 |
| Skip the check; 1 in flight | 2,761 | 1,934 | 1,415 |

The check exists so that a store outage gives a 503 that has changed nothing. It doubled the round trips of each change,
and skipping it won all three runs.

I expected several transactions in flight to matter more. With 64 connections the difference is within the noise, because
one transaction already holds 31 tunnels. The limit stays at 4 for drains and repairs, which queue hundreds of
transactions at once; that gain is not measured.

Each connection waits for its response, so concurrency limits the rate. With 256 connections, one run created 30,000
tenants at 7,788/s, 30,000 networks at 7,206/s and 60,000 tunnels at 3,010/s, and every tunnel was on its node 0.1 s
later. The scheduler's own decision takes 21 µs of that.

## Drains in several requests

Draining 125 of 1,000 simulated nodes in three requests took 8.1 s, against 0.2 s for 50 of 400 in one. The first plan puts
tunnels and fallbacks on nodes that the later requests drain, so those rewrite assignments that are still queued. Each such change
opened a new serial transaction, at one round trip of 2.5 ms for every few tunnels. It now joins the last batch unless that one
has the same key. The drain takes 1.5 s. Fallbacks were also concentrated between the two runs, and the gains were not separated.

## Sign-ins beside ending sessions

A sign-in writes four keys, so a transaction holds 15. The end of a session was a serial change, which made each transaction that had one wait for all others.
In `scheduler_benchmark`, with 10 ms of store latency, 5,000 sign-ins a second fell to 1,628 once 2,000 sessions a second ended.

| Option | Verdict |
|---|---|
| Collect the endings for 250 ms | Not built. Each collection still empties the pipeline twice, and a sign-in that needs the address waits |
| Larger transactions | etcd's default limit is 128 operations |
| Let the end of a disconnected session commute with creations | Chosen. Any successor would close that session, so a creation that is stored first exceeds a quota or capacity only until then |

All 5,000 that the benchmark offers now pass. The limit of transactions in flight rose from 4 to 8 in the same run, but it does not apply to serial ones.
Other updates and deletions are still serial, and each costs the sign-ins behind it two round trips.

A waiting sign-in was repeated every 100 ms, at 2 KB each time. The scheduler now keeps it, and retries it when one of its user's sessions answers or ends.
The sender's interval doubles up to 1 s. That gain was not measured.

After a node's death, sign-ins stalled for about 12 s. The likely cause is the throttle of the message backlog, which every record of the failover renewed. It now ends after 1 s. That gain was not measured either.
