# Batching on packet threads

## Problem

A sleep and wake-up costs about 40 µs of CPU and a link flush 7 µs, against 0.2 µs for a packet within
a large batch (`link-format.md`). Spinning is not an option with hundreds of processes on a machine,
and it would count against packets per CPU-second. A lone packet should not wait, and p99 added delay
must stay under 2 ms.

## Policy

Wake-ups draw on a token bucket: eight at once, then one per `batch_interval`. Without a token the
thread sleeps and watches no socket, so senders do not pay for waking it either. A thread whose last
read was full does not sleep. A fixed sleep after each iteration was rejected because it would delay
the replies to a lone packet. An inbound packet passes five iterations (front end, worker, witness,
worker, front end), so an interval of 200 µs spends at most half of the 2 ms.

## The interval

1,000 tunnels with 100,000 packets/s of `mixed` traffic, 4 nodes, 2 front ends, in alternating runs.
Other work kept the 32 cores at a load average of 30 to 59, except in the marked run.

| Interval | Thousand packets per CPU-second | p50 delay, ms |
|---|---|---|
| 0 | 37.8, 36.2, 27.7, 27.7 | 3.4, 4.6, 2.0, 1.6 |
| 100 µs | 29.0, 35.5, 25.4 | 2.1, 5.1, 1.5 |
| 200 µs | 26.9, 35.7, 28.0, 26.8* | 2.1, 3.2, 1.0, 0.7* |
| 400 µs | 37.8, 34.3, 35.3, 37.1 | 3.5, 2.0, 1.6, 1.4 |

\* Load average 13. Its p99 delay was 1.98 ms, and that of every other run over 7 ms.

The expected steady gain with the interval did not appear. **These runs show no gain of 200 µs over
none**: waiting for a core batches packets too, and hides the effect. Only 400 µs was consistently
better, by about 30% against the less contended runs of the others, mostly on the nodes. It is not the
default because 200 µs already reached the delay limit in the one quiet run. The comparison needs
repeating on an idle machine.

## Where a front end's time goes

`perf` on the packet threads of two front ends at 170,000 packets/s in all, about 9 µs a packet:

| Share | Work |
|---|---|
| 67% | `sendmmsg`. 25 points of it are the receive path of the destination, which loopback runs in the sender. |
| 18% | `recvmmsg` |
| 3% | `ppoll` |
| 4% | Lookups of network, route and worker |
| 8% | The rest of user space |

No single function has 4%. The IPv4 identification field takes 2%, but the socket option that avoids it
also forbids fragmenting a large packet, so it stays. Without sockets, steering takes 67 ns (ESP) and
381 ns (VXLAN) a packet with 8,000 tunnels, and 158 and 872 ns with 60,000 (`steering_benchmark`,
uniformly random tunnels). The VXLAN lookup was a chain of dependent loads, which
`route-lookup.md` shortens.

## Fewer reads and flushes in a worker

An inbound packet waits for its round anyway, and an outbound one has 0.6 ms of slack. So a worker could read its link
once per round (commit 994263d), and hold its flush until the next commit (a five-line prototype on top of it). Sends and
receives were thought to be most of an iteration's cost. Four nodes at 250,000 packets/s, in alternating runs on a busy
machine:

| Variant | Node cores | p50 delay, µs |
|---|---|---|
| **Read and flush in every iteration** | 1.74, 1.77, 1.84 | 1,071, 1,079, 1,071 |
| Read once per round | 1.80, 1.86, 1.83 | 1,295, 1,207, 1,143 |
| That, and flush once per commit | 1.75, 1.73 | 1,335, 1,191 |

Neither gained anything, and both were removed. They leave the number of wake-ups unchanged, and those are the cost. In a
profile of one loaded worker and its three witnesses:

| Share | Work |
|---|---|
| 30% | `ppoll`. 22 points of it are the return from sleep. |
| 33% | `sendmmsg`. 13 points of it wake the receiver. |
| 6% | `recvmmsg` |
| 7% | AES-GCM |
| 24% | The rest of user space, where no function has 3% |

The design that is left to try has one timer for the whole path: a front end's batch wakes the worker, its round the
witnesses, and their answers the worker, with three wake-ups per round and no waiting between them.
`wake-up-costs.md` bounds its gain at 10%.

## What each setting trades

| Field | Role | Default | Effect |
|---|---|---|---|
| `batch_interval` | Node, front end | 200 µs | The time between wake-ups under load. At 250 kpps, 100 µs lowers p99 by 0.5 ms and efficiency by 9%. 400 µs raises them by 0.8 ms and 27%. At 900 kpps, 400 µs on nodes alone (`--node-batch-interval`, with a `ledger_interval` below it) saves 15% of their CPU time and adds 0.2 ms to the median. |
| `ledger_interval` | Node | 500 µs | The time between ledger rounds under load, for which inbound packets wait. At 1,000 kpps, 300 µs lowers p99 by about 0.2 ms. Each round also wakes any idle witness. |
| `worker_cores`, `forwarder_core` | Node, front end | any core | Pins each packet thread. Keep a front end's NAPI threads on another core. |
