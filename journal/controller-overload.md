# Overloaded controllers

## Problem

On [400 separate machines](separate-machines.md), busy event loops missed heartbeats, leases moved 51 times, and every move added
work. On one machine, a failover during 48,000 reconnects waited seconds behind the handshakes. The loop was one FIFO, and
devices and API clients decided how much entered it.

A profile with 60,000 tunnels and 200 nodes showed two regimes. Under 6,000 liveness checks a second, the kernel's wake-ups and
small writes were the largest cost. Under reconnects, glibc's allocator took a fifth, and five tree lookups per step 9%.

## Design

| Change | Reason |
|---|---|
| [Low-priority queues](#the-queues) for IKE, API and load messages | Limiting the intake keeps every later queue short, so the shards' work queue needs no priorities. |
| Throttling during a failover | A failover mostly waits for other processes, and an idle loop would start a slice before each step. |
| Takeover backoff, [resumed steering streams](steering-updates.md#resuming-a-stream) | They remove the feedback. No later run needed the backoff, so only unit tests show it. |
| Delivery of IKE and statuses every 10 ms, relay every 20 ms, small commits every 15 ms | Only under sustained load. Nearly empty commits had cost etcd two cores. |
| jemalloc, and a hash index on the tables | The profile. In these runs an idle node's memory grew from 7 to 19 MiB. |

A thread for heartbeats was rejected without a trial: it would vouch for a loop that hangs.

## Attempts

60,000 devices reconnect while a node is killed, with 200 nodes on 16 cores of a machine that was also compiling. One run each,
and the two middle builds had `-O1`, so only large differences count. The gains of single changes were not separated.

| | Reconnects | Node redundant after | A controller's CPU under liveness checks |
|---|---|---|---|
| Before | 45 s | 2.0 s | 68 to 78% |
| Slices of 0.5 ms, skipped while the loop looks busy | Never: 322 stuck | 0.7 s | 62 to 79% |
| Slices of 4 ms in turn, explicit throttling, longer batches | 48 s | 1.7 s | 35 to 49% |
| The scheduler's commits exempt from the 15 ms | 40 s | 1.1 s | 39 to 52% |

Guessing "busy" from the loop's latency was the main mistake. One queue's slice made the loop look busy to the others, so a listing
took 70 s. Tiny slices also broke up every batch. The IKE queue then overflowed, IKE_AUTH was dropped until its half-open SA
expired, and the device retransmitted to nobody for minutes. New handshakes must wait, so that started ones are never dropped.

The third row's run also violated P5 through the checker: a tunnel whose IKE_AUTH response was in flight at the kill had its failover
counted as ordinary loss.

Transparent huge pages for the whole heap looked like a gain of 60% until the machines were swapped. They gained nothing, and
doubled a node's memory.

## Result

On separate machines, with 3 controllers, 60 nodes and 60,000 tunnels. A node with 1,000 tunnels loses power 3 s into the reconnects.
Versions alternated, and all runs passed. "After" also has the other changes of the same time, including a new API with an audit log.

| | Before | After |
|---|---|---|
| 60,000 reconnects, s | 16.9, 16.8, 27.4 | 15.5, 15.5, 16.5 |
| Outage, ms | 574, 1,158, 814 | 437, 412, 503 |
| Listing one node's tunnels, s | 7.5, 8.2, 8.1 | 0.5, 0.3, 0.5 |
| Creating and connecting the tunnels, s | 21.6, 21.4, 26.5 | 30.3, 24.9, 27.3 |

The rate of setups barely rose, and creation became slower. What changed is the failover's time under that load.

With 400 idle nodes, a controller's loop uses 11 to 20% of a vCPU and its process 41 to 60%. Whether the earlier 35% was the loop
alone is unknown, because `top -H` can show a process's total for its first thread. gRPC's cost per status is unchanged.

## AUTHENTICATION_FAILED under load

Two guesses came first: a stale copy of the store, and the generator's cleanup deleting tunnels under connecting devices. The second
is real and fixed, but the old code also refused 10 of 60,000 first handshakes.

The cause is that a device signs the last IKE_SA_INIT that it sent. If answers are slow enough for a retransmission, and the two
copies get different treatment, the gateway accepts another request than that one. Each fix exposed the next case:

| The first copy gets a cookie, and the second | Fix |
|---|---|
| Is accepted without one, because the half-open SAs fell below the threshold | Cookies stay required until requests pause for 10 s. |
| Gets the next minute's cookie, and the request with the first cookie is accepted (24 failures within 2 s) | Only the current cookie is accepted. |
| Reaches another controller, which needs none (7 failures after a stall of the machine) | Before refusing, the controller also verifies against the request with the cookie. |

Each has a unit test. The cases were inferred from the code and the times of the failures, not from captures. The last fix came after the
runs above, and covers neither a laptop's sign-in nor a change of the minute in between.

## The queues

A controller handles heartbeats, membership and the steps of moves and failovers as they arrive. Other work waits in one queue
per class, and the queues take turns of 4 ms: `ike_sa_init`, `ike_auth`, other `ike` messages, `routed_ike` messages on their way to a shard,
`sign_in` requests to the scheduler, `admin` changes, `load` summaries, and API requests.

| Condition | Effect |
|---|---|
| A queue of other IKE messages holds over 256 KiB | New handshakes wait |
| A failover has made progress in the last 150 ms | Each queue of messages gets under 1% of the event loop |
| A queue of messages holds 4 MiB | Further ones are dropped, and their senders repeat them |
| A controller repeatedly falls silent and returns, at intervals under a minute | After its second return it loses its leases only after 2 × `failure_timeout` of silence, and after later ones 3 ×. It regains shards after 4 to 32 s instead of 1 s |

Each controller also has these limits:

| Limit | Value | Beyond it |
|---|---|---|
| Size of an IKE_SA_INIT request | 8,192 bytes | The request is dropped and logged |
| IKE timer events, which start rekeys | 2,000 a second | They run later |
| Concurrent planned moves to one worker | 64 | They wait; failovers do not |
