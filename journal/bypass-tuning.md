# Tuning the DPDK path

## Problem

On memif links, the gateway took 1,026 ns of CPU time for a mixed packet, against 448 for `ipsec-secgw`: 548 in the worker, 215 in three witnesses and 264 in the front end.
The same worker took 229 ns with its witnesses in `node_benchmark`, where packets come from memory. So most of the time was not the worker's logic.

The virtual machines have no hardware counters. The evidence is timer samples by instruction, which show where the CPU waits.

| Finding | Evidence |
|---|---|
| Prefetches for writing were prefetches for reading | Without `-mprfchw`, GCC emits `prefetcht0` for both. The line stays shared with the card's side, and the store waits for it again |
| The driver waited for buffers' headers | One load of a header's second line had 71% of the transmit function's samples. The driver was a quarter of the worker and half of the front end |
| A line lasts about 250 µs in the second-level cache | The worker moves about 25 lines a packet through 1 MiB. Whatever waits for a ring or a ledger round is loaded again |
| A wake-up costs about 30 µs | The kernel had over half of a witness's samples, mostly on the return from a halt |
| The host seems to map the guest in small pages | A pointer chase over 2,048 pages took 6.6 ns a step with and without huge pages, against 3.5 over 512 |

## What was changed

The changes were measured in groups, with one pair of runs each. **Only the one with a figure of its own was measured by itself**, because the machine was busy and its runs differ by more than most
of these gains. The first row had a load average of 27 on 32 cores, and the others 60 to 115, which slows both gateways.

| After | `ipsec-secgw` | Worker | Witnesses | Front end | Ratio: all, nodes |
|---|---|---|---|---|---|
| The start | 448 | 548 | 215 | 264 | 0.44, 0.59 |
| Group 1 | 661 | 466 | 156 | 209 | 0.80, 1.06 |
| Group 2 | 560 | 418 | 111 | 185 | 0.78, 1.06 |
| Group 3 | 578 | 385 | 96 | 205 | 0.84, 1.20 |

| Group | Change | Evidence |
|---|---|---|
| 1 | `prefetchw` for the bytes that a thread overwrites | |
| 1 | The headers of transmitted buffers, and of those that a ring returns next, are prefetched. The pool's own free list records each ring's order | The worker's receive function fell from 9.3 to 3.8% of its samples |
| 1 | Large payloads load while small packets are in the cipher | By itself, in `node_benchmark` on an idle machine: 372 against 397 ns, and 467 against 501 with 15,000 tunnels (medians of five) |
| 1 | The front end prefetches a network's entry, and the worker its table of SAs. Bursts have 128 frames | |
| 1 | One sleep for each iteration. A witness polls once for each round. A saturated worker spaces its rounds by twice its input delay | A witness then woke 1,400 to 1,700 times a second |
| 2 | The headers of the buffers that a ring frees next are prefetched | The worker's transmit function fell from 9.4 to 3.4% of its samples |
| 2 | The worker's queue is prefetched, and a tenant's meters fit one line | |
| 3 | One epoll descriptor for a polling thread. A witness's polls drift by 1/16 instead of 1/8. A pool's first pages are collapsed. One pass less over the datagrams | |

On an idle machine of another processor family, the start had ratios of 0.34 and 0.45 in one pair. The end has medians of [0.76 and 1.04](../docs/results.md#kernel-bypass),
and misses the targets of 1.0 and 1.3. With 15,000 tunnels it has 0.64 and 0.87, against 1.1 and 1.4.

## What remains

In the profile after group 2, the worker's 418 ns were 125 in the cipher, about 70 in the driver and the pool, 65 in the four passes from a frame to a `Packet`, and most of the rest in the fast path.
No instruction outside the cipher had over 2%. The front end spent 59 ns steering, about 60 in the driver and 35 on wake-ups. The estimates for the next steps add up to less than the gap:

- One pass from a frame to a `Packet`: 20 to 30 ns.
- A dense table of tunnels on the front end: 8 ns.
- A witness table that is indexed by the owner's handle: 8 ns, and more with 15,000 tunnels.

So a ratio of 1.0 needs the hop to go: a front end that hands a packet to a worker of its own machine. That, and placement that packs tunnels on fewer workers, are not built.

## What was rejected

| Option | Result |
|---|---|
| Reloading a packet's meters and ledger entry three packets before the last pass | 372 ns with and without it in `node_benchmark`, and 467 against 461 with 15,000 tunnels. Built, and removed again |
| Vectors of 64 packets instead of 256 | 368 against 372 ns, which is within the noise |
| Rings of 1,024 | 817 against 714 ns, in one pair on a busy machine. The generator's queue had to shrink with them |
| An `initial-exec` thread-local variable for the pool | The module then fails to load, because DPDK's own variables exceed the static space |
| A memif driver of our own, without buffer headers | Not built. It would gain about 50 ns on each hop in the benchmark, and nothing on a card |
| Sending rounds to only two of three witnesses | Not built. The third would still poll every millisecond, so it saves an estimated 20 ns, and every commit would wait for the slower of two |
| Reading a ring only as fast as the worker processes it | Not built. It would save the second load of each packet's headers, but acknowledgements would wait behind packets, and the queue's delay would be unknown |
| A hand-written AES-GCM | Not built. A prototype saved 30 to 45 ns, which is not worth an unreviewed cipher |
