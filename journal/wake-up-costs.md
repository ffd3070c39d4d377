# Wake-ups, messages and the 2 ms limit

## Problem

`mixed` cost 9.9 µs a packet against a marginal 3.15 µs, and most runs did not count, because their p99 delay was above
2 ms. The guess was that removing wake-ups would reach parity with `ipsec-secgw`. **It did not.**

Unless stated, each figure is one 2 s run with 2,000 tunnels on four nodes, on an otherwise idle 32-vCPU VM. Repeats of one
case differed by about 2% in efficiency. A p99 delay marked * comes from a run in which the host stole over 0.3 cores.

## What the VM charges

| CPU µs, in a microbenchmark on a busy machine | |
|---|---|
| A system call | 0.3 |
| Reprogramming the earliest timer | 6.4 |
| A sleep that a timer ends | 27, or 34 with a periodic `timerfd` |
| A sleep that another core ends | 34, and 16 for the sender |
| A sleep that the same core ends | 7 |
| Giving either of those a timeout of 2 ms | 10 to 13 more |

## Changes to the code

| Change | Its own gain |
|---|---|
| A worker reads its witness and ledger sockets after its packets, even if `ppoll` had found them empty | A round gets a whole iteration to be answered |
| A loaded thread keeps to its timer for two empty iterations. It used to sleep twice: on the timer, then in `ppoll` | Those second sleeps were 4% of the workers' profile, and ending them 2 to 3% of each sender's |
| After a round, a worker sleeps 200 µs and reads all answers at once | One wake-up in place of up to three at low load |
| GCC had removed the prefetch passes of steering and of the witness, as calls of pure functions | The missed loads were about 3% of a front end and 2% of a worker |
| AF_XDP chunks are refilled in address order, and `XDP_MAX_TX_SKB_BUDGET` sends a batch in one call | None visible: the stalls on chunks were 14% of NAPI before and 16% after |

These gains are shares of profiles or counts. Each is too small for a run to resolve, so only their sum was timed
against commit ad12805, in three alternating pairs at equal load. **On `mixed` it is no gain**: 130, 129 and 131 thousand
packets per CPU-second against 134, 130 and 133, with rounds at 300 µs against 500. The p99 delay was 1.95*, 3.3* and 42* ms
against 2.6, 2.1* and 2.0, so the host's noise hid any gain there too. `bulk` gained 6%: 164, 165 and 163 against 154, 162 and 151.

## Load, placement and intervals

`mixed` with three front ends. Intervals are those of batches, rounds and NAPI.

| Variant | kpps | Thousand packets per CPU-second | Node cores | p99, ms |
|---|---|---|---|---|
| 200, 500 and 100 µs, a core for each thread | 750 | 100 | 2.50 | 3.1 |
| The same, with the generator's NAPI threads staying on their timers | 750 | 98 | 2.54 | 3.4 |
| 280, 150 and 200 µs | 1,000 | 133, 135 | 2.62, 2.54 | 2.4*, 2.1* |
| That with hedging | 1,000 | 132, 137 | 2.54, 2.49 | 2.8*, 2.1 |
| That with the whole heap in huge pages | 1,000 | 135, 138 | 2.52, 2.45 | 2.1, 2.0 |
| That with two NAPI threads on each core | 1,000 | 140 | 2.45 | 1.9 |
| 200, 500 and 150 µs, two NAPI threads on each core | 1,000 | 135 | 2.46 | 1.85 |
| **200, 300 and 150 µs** | 1,000 | 135 | 2.64 | 1.68 |
| 200, 150 and 150 µs | 1,000 | 130 | 2.87 | 1.66 |
| 500, 150 and 150 µs, hedging | 1,000 | 149 | 1.94 | 8.9* |
| Three nodes, so two witnesses; 150, 300 and 150 µs, hedging | 1,000 | 140 | 2.11 | 1.8* |
| Two front ends, four workers on two cores | 700 | 136 | 1.84 | 3.0 |
| Four front ends (1.4% lost) | 1,300 | 147 | 2.70 | 27 |
| Six front ends, each on the core of its NAPI threads | 1,000 | 111 | 2.78 | 5.2* |

- **Nearly all of the gain is the higher load.** A worker takes 0.6 cores at 190 kpps and 0.65 at 250.
- Sharing a core between NAPI and its front end was expected to win, and lost. It halves what a front end carries, so
  there are twice as many, and twice the link messages. With four of them, 900 kpps lost 12 to 43%.
- Rounds every 300 µs are the benchmark's setting and not the default, because an otherwise idle witness wakes up for each.
- Huge pages gain about 1%, and would raise an idle node's memory, so there is no setting for them.

## Designs that were bounded and not built

**One clock for the whole path.** With aligned ticks, an inbound packet takes at most about 2.8 periods, against about 4.8
for the 99th percentile of free-running threads. That allows a period of about 480 µs. The row with 500 µs is therefore
its upper bound, **10%**, and a worker would still need two more wake-ups a period for the ledger. Any stage that misses
its phase adds a whole period, which the limit has no room for.

**Polling NAPI from the front end.** It would save the NAPI threads' wake-ups (16 to 24% of their time) and allow a small,
cached set of chunks. On veth an AF_XDP socket does not busy-poll (`af-xdp-edge.md`). io_uring can poll any NAPI ID, but
with a small fixed budget, and a wait with a zero timeout measured 20 µs. It also doubles the number of front ends, as above.

`fan-out.md` has later measurements of smaller fan-out, longer intervals on workers and link-time optimization.

## The missed goals

Shares of the packet threads' profiles, from 400 kpps of `bulk` and from an overload of `mixed`, with two front ends:

| | Worker, `mixed` | Worker, `bulk` | Front end, `mixed` | Front end, `bulk` |
|---|---|---|---|---|
| `sendmmsg` | 46% | 39% | 18% | 47% |
| AF_XDP sending | | | 34% | |
| `recvmmsg` | 11% | 11% | 7% | 17% |
| Sleeping and polling | 19% | 25% | 11% | 20% |
| User space | 23% | 24% | 28% | 15% |
| Of which AES-GCM | 5% | 7% | | |

**`mixed`.** At 1 Mpps a packet takes 7.4 µs: 2.0 in NAPI, 2.5 in front ends, 2.6 in nodes and 0.3 in the control plane.
`ipsec-secgw` takes 3.5 to 4.5 µs, of which 3.0 to 4.0 are the kernel's AF_XDP hop. With two link hops and AES-GCM at 0.2 µs
each, this gateway's roofline is 3.6 to 4.6 µs, so parity needs every other cost to be zero and twice is below the hop alone.
About 2.2 µs of the excess follows from the delay limit. Every 200 µs, three front ends and four workers exchange 24 link
messages and 12 ledger messages of about 8 µs, and seven threads wake up for about 25 µs: 460 µs for 200 packets.

**`bulk`.** Twice `ipsec-secgw` is about 2.1 µs. A packet is copied six times by the kernel and twice in user space, and
the kernel zeroes each page first. With AES-GCM those alone were 1.85 µs in the profile.

**One node, and the ledger.** Three times `ipsec-secgw` from memory is under 0.25 µs a packet, and the roofline is 0.38. A
round is six messages, or 48 µs. Under 10% of a saturated worker, it could run every 500 µs, but no worker is saturated
within the delay limit, and an idle witness adds a wake-up of 50 µs.

**p99 of 500 µs.** With intervals of 40 µs and 20 µs of coalescing, no thread sleeps. 500 kpps then had a p50 of 419 µs and
a p99 of 875*, at 50,000 packets per CPU-second. The iterations' own system calls are the floor.

**One tunnel at 10 Gbit/s** is 900 kpps, or 1.1 µs a packet on each thread. At 730 kpps the worker, the busier front end
and the generator each used a whole core. The worker spent 15% in AES-GCM, 10% copying in user space and 47% in `sendmmsg`
and `recvmmsg`, and the front end 75% in those two. To absorb a move, all three would have to be a third cheaper (`node-transfer.md`).

**Shedding below saturation.** Three of nine `bulk` runs at 850 to 1,000 kpps lost 0.04 to 1.6%, with front ends that
averaged under 0.85 cores. `overload-control.md` has the causes and the fix.
