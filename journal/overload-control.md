# Deciding when and what to shed

## Problem

A flood on one tunnel filled its worker's receive buffer, and the kernel then dropped every tenant's packets alike.
Enforcement must prevent that, and yet drop nothing on a node that is merely stalled or has just inherited tunnels.

## The signal

| Option | Verdict |
|---|---|
| Modelled load above 1 | Not built. The first model was 1.3 times too optimistic (`capacity-calibration.md`), and an operator's override is a policy, not a limit of the machine. |
| The thread's CPU use | Not built. Wake-ups expand to fill the time: a node uses 36% of a core at 3% of its capacity (`node-packet-path.md`). |
| A standing delay in the socket that does not fall (chosen) | It separates overload from the backlog of a stall. `rate_enforcer_test.cc` has a stall of 2 s without a drop, and a model that is twice too optimistic. |

The model only confirms the signal: without it the delay must reach 40 ms. In the same test, a flood of three times the
capacity then queued for 61 ms, and for under 50 ms with it.

## Front ends

A front end cannot authenticate, so a static policer there would let forgeries spend a commitment. A drop probability
would divide correctly between front ends, but would drop committed packets when a flood stops. Workers therefore send
rate limits with a floor. In `full_pool.yaml` the front ends made 92% of the flood's drops. The limits ride on probe
requests, because an older reader discards the rest of a segment after an unknown record type.

With idle nodes and a flood of 180 kpps on a single front end, its congestion notices kept every commitment in the one
valid run of two. The flood got only 25 kpps, and the front end used 68% of a contended core, so this loop may shed more
than it must.

## Shedding too early and too much

`bulk` lost up to 1.6% on front ends that averaged under 0.85 cores, and an overloaded front end idled while its traffic was shed.

| Cause | Change |
|---|---|
| A front end's model came from single datagrams, and a worker's is pessimistic by design, so under load it explained any queue of 5 ms | Front ends measure their CPU time. That alone changes little, because a thread with a backlog is always busy. So a short queue must also grow fast or stay constant |
| After a stall at over 90% load, the queue falls too slowly to count as draining | A queue that keeps reaching new lows is no overload |
| Shares rose by 3% of one tenant's, and the front ends' limits by 25% per 50 ms, so each decrease lasted most of a second | 8% of the worker's load, and 100% |
| One congested front end lowered the shares of the traffic through all of them | Only its own packets are shed |

In `rate_enforcer_test.cc`, with 100 tenants of uneven rates:

| Packets dropped | Before | After | With a rise of 3% or 5% of the load |
|---|---|---|---|
| A stall of 60 ms at 95% load | 6,493 | 0 | 0 |
| A core that is 20% slower for 300 ms at 85% load | 472 | 0 | 0 |
| Six congestion notices | 6,010 | 2,169 | 3,813, 2,802 |
| A steady excess of about 12.4% | 15.8% | 13.4% | 15.2%, 14.2% |

On real processes, with all four changes, in alternating runs on 16 cores of a busy machine:

| Delivered, kpps | Before | After |
|---|---|---|
| 700 kpps of `bulk` into one front end | 357, 296, with 0.85 of its core busy | 517, 467, with 0.93 |
| 1,000 kpps of `mixed` into two, whose NAPI cores are nearly saturated too | 710, 779 | 743, 759 |

The cost is delay: a slight overload now queues for 40 ms before anything is shed. A front end still loses more than the excess,
because it must read what it drops.

## One timestamp per batch was not enough

Buckets first ran on one time per batch on a worker, and on the processing time on a front end. A flooding tunnel then got
its credit as one burst followed by a gap, which the checker counts once it exceeds 100 ms. Its worst delivery was 93-97% in five
runs of the small scenario. The first guess, that the checker had skipped deliveries during the outage, changed nothing.
With arrival times spread over the batch on workers, and taken from the queue delay on front ends, it was 100% in four runs.

## Peak rate and TCP

A shaper needs a queue per tunnel, which a move would have to transfer. A policer whose bucket outlasts a retransmission
timeout was tried first, and sufficed: CUBIC reached 96.6% and 95.3% of a 10 Mbit/s peak as goodput, where headers allow
96.3% in the long run. Long round trips were not measured.

## Judging an overloaded run

The checker took every loss and every delay over 10 ms next to a fault for its outage, so under a flood the outage lasted
12 s, and that time escaped the check of P5. With `expect_overload` it ends at the first delivery, and every later loss is
judged against the commitment.

## Cost without overload

`node_benchmark` with 2,000 tunnels, five alternating runs at a load average of 67: 300-931 ns a packet before, and 313-579
after. The noise hides any difference. The benchmark omits the kernel's receive timestamps, whose cost is unmeasured.

## The resulting rules

A thread compares the kernel's receive timestamps with the time at which it reads, and takes the least delay of each 10 ms.
It is congested if that delay is above 5 ms, is not falling, and also meets one of these conditions:

| Condition | Typical cause |
|---|---|
| The load explains it, and it has twice in a row grown by a third of the elapsed time | A flood |
| The load explains it, and it has been constant for 50 ms | A full receive buffer |
| It is above 40 ms, and keeps growing or has been constant for 50 ms | A slight overload, or a wrong model |
| The thread was congested within the last second | A continuing overload |

A worker's load is that of its model, and a front end's is its measured CPU time. The backlog after a stall, or of a core
that is briefly slower, causes no drop.

Each congested interval lowers the tenants' share by 30%, and each clear one raises it by enough for 8% more load on the worker.
The share thus follows the capacity that is really spare, even if the model is wrong. Overload ends after 1 s without
congestion or drops.

Shedding on a worker does not protect its receive buffer, so the worker sends the front ends a limit for each tunnel and
kind of source that it sheds. The limit is 1.25 times what it forwards, and at least 1.25 times the commitment and the
failure budget, and doubles after each 50 ms without drops. A front end drops the excess as `worker_rate_limit`. It forgets a limit after 250 ms unless the worker
repeats it, and never applies it to the tunnel's next worker.

A congested front end tells the workers that send through it. They lower the shares as for their own congestion, but
only for packets that enter or leave by that front end.

**Failure budgets.** Only authenticated packets are charged to a commitment, a peak rate or a share. ESP that is forged,
replayed or has an unknown SPI is charged to one of its tunnel's two budgets:

| Source | Budget, in bits and in packets |
|---|---|
| The peer's current address | 125% of the commitment, and 20 packets/s |
| Any other | 10% of the commitment, and 20 packets/s |

`node-packet-path.md` has the budget for packets that wait for a move or for keys. After the wait a worker forwards the first 8 MiB as fast as it can, and the remainder at 2 Gbit/s above the
rate of arrival.

## Expedited forwarding

Beside eight TCP streams in each direction under a 10 Mbit/s peak, 13% and 16% of 1,200 marked pings were lost, in one run on each
data path. Strict priority would need a shaper. Instead a marked packet may overdraw a bucket by its depth, so the unmarked
ones find it empty first. The same test then lost none, and TCP alone still reached 96-99% of the peak.

Networks clear the outer DSCP, so inbound ESP is checked against the peak rate again after its decryption. The cost is that
a flood above a peak rate is decrypted until it overloads the worker. From then on the outer mark decides.

## Queues with round robin and CoDel

The intention was to replace the detector and the shares by queues: committed packets first, then deficit round robin between
tenants, each with CoDel and a limit of 10,240 packets. Commit dc0581c has a model of it, and runs the real `RateEnforcer` on the
same floods. The worker forwards 100,000 packets/s in virtual time, and one tenant sends a commitment of 30% of that.
Neither mechanism dropped a committed packet. Each cell has the enforcer, then the queues, over 5 s:

| Load | Forwarded, thousands | Longest delay of committed packets, ms | Of the busiest flood, ms |
|---|---|---|---|
| 110%, one flood | 486, 485 | 44, 1.3 | 44, 153 |
| 110%, 100 tenants | 498, 484 | 44, 1.3 | 44, 1,979 |
| 300%, one flood | 472, 444 | 27, 0.6 | 27, 175 |
| 300%, 100 tenants | 479, 434 | 62, 0.8 | 62, 4,933 |
| 95% and a stall of 60 ms | 0 and 168 packets dropped | 60, 60 | 60, 349 |

Queues are far better for the delay of committed packets. They forward up to 9% less, by the model's assumed cost of a copy.
CoDel's drop rate rises too slowly for senders that ignore loss, so only the length limit bounds their queues. The model has
no TCP, for which CoDel is meant, and a shared limit would shorten those delays.

The queues were not built into the worker, because they would replace too little. A congested relaying front end has its
queue on another machine, so it still needs the shares and the detector. The limits at the front ends are still needed to
protect the worker's receive buffer.
