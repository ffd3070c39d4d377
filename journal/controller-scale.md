# Controllers for 400,000 tunnels

## Problem

With liveness checks every 10 s, 400,000 devices send 40,000 requests a second. In 0.4.0, the scheduler's thread also ran a third of them, and was 98% busy at 500,000 tunnels.
Each controller held every record, so more controllers saved little memory.

Unless a figure says otherwise, it is from one run with 100,000 site tunnels, 24 nodes and 3 controllers. The machine had a load average of 70 to 100 on 32 cores,
so CPU times are inflated, and no rate was measured.

## Threads

| Option | Verdict |
|---|---|
| Shards on several threads of a controller | Every step reads the mirror, which then needs locks or a copy for each thread. The simulator would not see the races |
| A thread for the scheduler, with a mirror of its own | Twice the memory on that controller, and each sign-in crosses threads |
| The scheduler's controller runs no shards | Chosen. It is one more input of the rendezvous hash, and a controller is the unit of scaling |

It applies from 100,000 tunnels, while two other controllers run. A smaller cluster needs the third controller's handshakes more than a quiet scheduler.
Each controller and front end counts the others itself. If the scheduler did, a survivor would take all shards of a dead controller before it heard of the change, and return half.
With six controllers, the scheduler's standby runs no shards either, so a takeover moves none. The scheduler still writes the first record of each laptop's session.

Stopping or starting a shard visits its tunnels. A handover therefore moves about 4,000 tunnels each tick, and a takeover visits its shards in slices.

The simulator found that a handover could cost a rekey. A controller without shards counted as dead, so the backup took over its handshakes, and a backup must replace the first child SA.
It now counts as dead only if it is not connected either. A handover also waits up to 1 s until the shard has no exchange in progress.

## A liveness check

The shares are from `perf` on an event loop at rest, before the changes. A further 40% of its samples were in libraries without frame pointers.

| Change | Share that it addresses |
|---|---|
| An idle session answers at once, and is not reconciled | About 15%: the work queue, the placement, the standby and the deadline |
| A front end sends an SA's messages to the controller that last answered on it | Two of three messages had a second hop. The backlog's copies took 4%, and writes to sockets 8% |
| The holder of the shard does not post the message to itself | A second pass through the backlog |

Together they took a check from 50 to 55 µs to 35 to 37 µs of the loop, including its fixed work. They were not timed separately.
The scheduler's loop fell from 31% to 7%, in a build that also had changes to the scheduler itself.

The front end's table has a byte for each hash of the SPIs and no keys, because a wrong guess costs only the old hop. Encoding the shard in the SPI fails:
the SPI is chosen before IKE_AUTH names the tunnel.

Nodes reported a 128th of their standby copies with each status, to every controller. They now report at most 8, so a lost wipe on a node with 4,000 copies is repeated after 150 s.

## What a controller holds

A heap profile at 60,000 tunnels, in bytes for each tunnel:

| | Bytes |
|---|---|
| Every tunnel: its session record, of which about 1,150 are ciphertext | 1,600 |
| Its other records, the tables, and the indexes of routing, steering and the API | 4,100 |
| A tunnel of the controller's own shards, in addition | 4,000 |

| Option | Verdict |
|---|---|
| Only the records of its own shards | Routing by SPI, steering tables, the API and the scheduler need every tunnel's summary. Each would need a new protocol that works without the store |
| Drop the ciphertext of other shards | It saves a fifth of the common part. But a takeover must then read each record from a node first, and without the store, the death of a controller, an owner and its standby would lose the IKE SA |
| Keep every record, and give the scheduler's model to controllers without shards | Chosen |

A controller with half of the shards had 850 to 870 MiB, and the scheduler 940 MiB. Each shard costs 2.3 MiB. So with six controllers, one that runs shards needs about a sixth less
than with three, and the largest about a quarter less. Both are extrapolated. The audit log stays in the mirror: it is bounded by 100,000 entries, or about 30 MB.

The watcher no longer keeps a string for each numbered key, which saved about 240 bytes for each tunnel. A record is replaced in place, and an event finds its table by a hash.
Before, comparisons of keys took 5% of a loop during a wave of sign-ins.

## A front end's first table

It took 2.6 s for 100,000 tunnels, of which the publisher worked 0.9 s, mostly in cache misses, and waited for the rest. Four updates are now in flight, and their records are prefetched.
70,000 tunnels then took 1.0 s, or 15 µs each instead of 26.

## After a crash of everything

| Step | Seconds | Change |
|---|---|---|
| etcd starts to record the cold start, and again to serve | 2 × 13 | None. It rebuilds its index twice in each start |
| One member was 0.5 s too late for the first quorum, and started after the others | 15 | The first member waits 3 ms longer for each megabyte |
| Tunnels return | 170 tunnels a second, with both loops 83% busy | See below |

A controller runs 256 recoveries at once. When the last one ended, it woke every waiting tunnel, in case those that it had woken needed no permit any more. Recoveries end in batches,
so each 256 tunnels cost a pass over 50,000. With 20,000 tunnels on a controller, that had only looked slow. It now wakes 256 every 20 ms, and only while none runs.

With both changes, 70,000 tunnels and three controllers with shards, the store served after 15 s. Then 300 to 700 tunnels a second returned, depending on the machine's load. The run was stopped after 165 s, with 54,000 back.
The loops were saturated with a flat profile. A recovered tunnel costs 8 records and about 3.5 ms of its controller's loop: two placements, and probably one session each for the removal
of the lost child SA, the liveness check, the rekey's request and response, the deletion and its expiry. **At that cost, 400,000 tunnels do not return within 200 s.**
Not tried: one commit for the removal and the check, and none for the expiry.

## Writes of placements

They had priority in the store's queue, from the time when a move waited for them, and so were sent in small batches. They now share batches with sessions. The gain was not measured.

## The cost of a handshake and of a sign-in

Release 0.5.0 completes [fewer handshakes a second](../docs/results.md#against-earlier-releases) than 0.4.0. These figures are the CPU time of the three controllers' event loops together, from single runs under `perf` with DWARF stacks.
The load average was 160 to 230 on 32 cores, so they are inflated, and no rate was measured.

| | Nodes | ms each |
|---|---|---|
| 15,000 handshakes, 0.4.0 | 24 | 1.42 |
| 15,000 handshakes, 0.5.0 | 24 | 1.19 |
| 6,000 sign-ins, 0.5.0 | 8 | 2.93, of which 1.18 on the scheduler's controller |

So these runs do not show that 0.5.0 needs more CPU time. The load tool keeps 1,200 of 60,000 handshakes in progress, and the two rates correspond to latencies of 265 and 379 ms.
A commit now passes the standby, the owner and the store in turn, so latency may explain the difference. That is a guess until the loops' utilization is measured on a quiet machine.

The profile is flat:

| Share of the loops in the handshakes | 0.4.0 | 0.5.0 |
|---|---|---|
| Serializing and writing to gRPC streams | 22% | 26% |
| A tunnel's session: the IKE step, the record and its encryption | 12% | 16% |
| The store's watch | 14% | 10% |
| jemalloc, across all of them | 9% | 10% |

In a sign-in, the scheduler's controller spends 22% on admission, and over half of that on the first session record.

| Change | Share of the loops, before with 8 nodes and after with 24 |
|---|---|
| ASCII text needs no lookup of Unicode properties | The lookup keys of identities fell from 2.0 to 1.1% |
| The validation of addresses reuses one vector | 0.8 and 0.7%, which is within the error |
| [Fewer repeats of pending sign-ins](bugs/sign-in-wave-collapsed.md) | Not profiled. With 1,000 pending on each controller, a request is sent under 6 times in 5 s instead of 8 |

Not tried, with the share that each addresses: a buffer for random bytes (2 to 3%) and a reused HMAC context (3%), which would both keep secrets in memory; a lower zlib level for usage and the connection log (2 to 4%);
and a delay of standby copies until another command goes to their node, which could save some of the writes but adds latency.
