# The worker's packet path

## Problem

A node is judged in packets per CPU-second with 2,000 tunnels, whose 4 MiB of expanded keys do not fit a
core's cache. Every inbound packet must also wait for the ledger. All figures are from a shared 32-vCPU EPYC
VM with a load average of 25 to 70, so only large differences mean anything.

## Data layout

Outbound packets are encrypted in the link's send buffer. Inbound packets are decrypted into one queue per
worker, in batches tagged with a ledger round, and copied once to the link when that round commits. A queue
per SA would need a search for ready SAs after each acknowledgement.

`node_benchmark`, IMIX spread uniformly, AES-128-GCM, no system calls. Median (range) of five alternating
runs, in ns per packet:

| Variant | 1 tunnel | 2,000 | 20,000 |
|---|---|---|---|
| Chosen | 375 (245-380) | 437 (338-500) | 786 (487-947) |
| Without prefetching of tunnels and keys | 321 (290-359) | 991 (616-1,160) | 1,524 (1,315-1,716) |
| Without huge pages | 338 (234-360) | 493 (387-623) | 629 (494-910) |
| Every route lookup in a hash table | 435 (321-492) | 618 (518-767) | 870 (710-1,298) |

- Prefetching halves the cost.
- Huge pages were expected to matter, and their gain is within the noise here. The pool stays because it
  also keeps keys out of core dumps.
- Route lookup was not expected to matter, and was the largest item of the first profile after AES-GCM. A
  network's only route now sits in the tunnel's own cache lines.
- The same profile showed a cache miss on the ledger entry, which is now prefetched during decryption. That
  came after these runs, and its gain was not measured.

## Wake-ups cost more than packets

In a profile of real nodes under `fast_move.yaml`, system calls took 72% of the time: 40% in `sendmmsg`
(15 of these points wake the receiver), 20% in `ppoll` and 9% in `recvmmsg`. AES-GCM took 6%.

Four nodes, 2,000 tunnels and 100,000 packets/s of `mixed` traffic, three alternating runs:

| Variant | Node cores | p50 added delay, ms |
|---|---|---|
| Witness on the first worker's thread (chosen) | 1.46, 1.39, 1.43 | 1.0, 1.0, 1.0 |
| Witness on its own thread | 1.86, 2.11, 1.63 | 1.2, 1.0, 1.9 |
| As chosen, with batches every 400 µs and rounds every 1 ms, not 200 µs and 500 µs | 0.90, 0.93, 0.95 | 1.3, 1.5, 1.7 |

The longer intervals save 35% of the nodes' CPU. They are not the default, because an inbound packet waits
for five thread iterations and a round, and the p99 limit is 2 ms. The machine's load put p99 at 8 to 11 ms
in every variant, so these runs cannot show whether they would meet it.

## Work beside the packets

- A worker runs at most 32 commands between two batches, so a failover's 2,000 do not stall forwarding.
- The packet path sets two flags per tunnel. A scan of 256 tunnels per iteration, once a second, finds
  silent peers, changed peer endpoints and SAs near their limits.
- An idle node used 1.5% of a core and 34 MB, against goals of 1% and 50 MiB. The worker's 94 wake-ups a
  second for heartbeats and probes took 0.8%, and gRPC with the control thread took 0.7%.

## Two data paths, one worker

`PacketPath` was one class in four files that read and wrote link records. It is now three stages around a `Packet` and a
`PacketOutput`, and each data path is an adapter. Every test of the worker runs on both.

- **Offloads are finished in the adapter.** A steered tenant packet may need its checksum, segmentation or an ECN mark, and
  its memory is read-only. Doing that in the output buffer would save one copy for kernel VTEPs, but every later step, and
  the return of a late packet, would have to know about unfinished packets. Only packets that must change are copied.
- **One budget replaces three limits.** A queue may hold what the commitment explains and a third of the unused part of a
  64 MiB pool. That gives one tunnel the same 16 MiB as before. The cap of 512 MiB is gone, so the bound is now the pool and
  half a second of the worker's commitments.
- **Waiting ESP is charged as of its arrival.** Charging at the time of decryption would drop a conforming backlog above
  250 ms. Charging without dropping would let one buffer put a slow tunnel into debt for minutes.
- **Duplicates.** ESP needs only its replay window. Tenant packets use the link's counter, with a window of 131,072 because
  a front end's CPUs take counters and send in different orders. The parts of a split aggregate share a counter, so a
  hash of the content tells them apart, and a separate kind in the header spares single packets that hash. Two parts that
  are identical in every byte, which needs an IPv6 VTEP, count as duplicates.

### Speed

`node_benchmark` now has three witnesses, steered datagrams and input that is larger than a core's cache. AES-256-GCM, on
a 2.8 GHz Xeon VM whose other cores were busy. The same binary took 520 to 1,100 ns within an hour, so each figure is
the median ratio of 15 alternating pairs, and a change below about 6% is noise.

| Change, each against the one before | `mixed`, 2,000 tunnels | Aggregates inbound | Aggregates outbound |
|---|---|---|---|
| Start, ns per packet | 1,022 | 967 | 832 |
| Packets and headers are built in place | 0.94 | 0.94 | 1.01 |
| Headers and payloads are prefetched | 0.91 | 0.95 | 0.84 |
| Tunnels are in huge pages, loaded once per run and between other packets | 1.03 | 0.99 | 0.94 |
| Route bounds are compared as integers | 0.93 | 0.89 | 0.97 |
| Plaintext is sent from where it waited for the ledger | 1.00 | 0.90 | 1.05 |
| End, ns per packet | 844 | 693 | 679 |
| Start and end in an earlier series of six | 885, 560 | 744, 480 | 715, 492 |

- The profile blamed copies of structures whose fields had just been written, because such a load waits for the stores.
  Removing them gained less than the profile showed: much of that wait was for the packet's own cache misses.
- The tunnel's prefetch was the largest item after the cipher and the parser, and spreading it out gained nothing.
- An outbound packet is still copied once, into the output, because its hop limit changes and the cipher takes one buffer.
- With the benchmark of 0.2.0, the relay's worker takes 0.93 of that release's time (50 pairs).
- In `single_tunnel.yaml` the worker then carried 8.9 Gbit/s in one run, with 34% of its time in AES-GCM and 9% in the kernel's zeroing of pages.
