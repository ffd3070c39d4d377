# The node's side of a transfer

## Problem

A model of `acquire` proves P1 and P2 for one SA with atomic releases. A real worker has many SAs per
tunnel, SA sets that change during a move, datagrams that are lost, and a peer whose 32-packet window is
0.4 ms at 1 Gbit/s.

## Safety apart from order

`Ownership` (fence, phase, pending predecessors) and `SaCounters` hold every rule of the model.
`SourceDrain` only decides when an active source calls `release()`. A timeout can therefore cost order,
but never a reused number.

- **One response per SA.** A full replay bitmap is 512 bytes, so three SAs can exceed a datagram. Each
  response carries one SA and the count of SAs, and the target counts distinct IDs across resends. This
  needs no reassembly buffer, because a released worker's counters cannot change while it still answers.
- **A response has every SA of the source,** not those that the target names. The two may hold different
  versions of the SA set.
- **Fences belong to the owner ID.** A node that rejoins destroys its workers, fences included. Nothing
  answers for the old ID afterwards, which is stronger than any fence. Answering "no SAs" under the new
  ID would restart the counters.
- **A ledger entry outlives its SA by one round.** Otherwise a packet could be delivered on the commit of a
  round from which its mark had been deleted.

## When the source stops

| Option | Result |
|---|---|
| A short timeout from the release request | Reasoned, not built. Steering needs a controller round trip, so a slow controller would release a tunnel that no front end has left. |
| 2 s from the request, and 4 ms from the first end marker | Built first, and wrong. If every controller dies between the acquire and the steering command, the tunnel is released at the only node that gets its packets. |
| No timeout until a front end is known to have switched, then 4 ms | Chosen. The evidence is an end marker, a packet that waits at the target, or `is_steered` in the shard's command. |

The echo request travels in the queue of packets that wait for the ledger, so "deliver what is held" and
"wait for the echo" are one state with one timeout. Stragglers return through a front end that has
switched, so workers need no links to each other.

With 50 µs per hop, the pause in `TransferTest` is at most 350 µs.

## Loss in the moves of a fast tunnel

A tunnel that carried 5 Gbit/s steadily lost up to 1.5% in some moves. The guess was the 16 MiB buffer of a waiting tunnel, but the
counters showed `receive_buffer_full` and `replayed`, and `tunnel_buffer_full` only under overload. There were two causes:

- **The target processed its whole backlog in one call.** That needs as much memory again for the delivery queue and the link, all of it
  new pages, and its socket held only 25 ms at 10 Gbit/s. It now takes slices of 256 KiB between its reads, and later packets queue behind
  them. The link sockets hold 100 ms.
- **The source's timeouts ran on the wall clock.** The release request has its own socket, so it overtook an end marker that was
  over 4 ms deep in the link's backlog. The source then returned that backlog as late packets, which reached the target more than a replay
  window (9 ms) behind. The timeouts now end only once the source has read what arrived before them.

The two were fixed together. Four of seven runs of the old code at 5 or 10 Gbit/s dropped packets as `replayed`, and none of 17 since.

| Ten moves at 5 Gbit/s, alternating, on 16 cores of a busy machine | Packets lost | Longest pause, ms |
|---|---|---|
| Before | 13,247, 0, 0 | 62, 7.5, 3.8 |
| After | 0, 0, 0 | 3.0, 3.6, 4.4 |

Slices also made a buffer of 500 ms of the commitment safe, for keys that come late. **Giving a move the same 500 ms was wrong.** An overloaded
tunnel handed a growing backlog from worker to worker, until its delay was 3 s. A move now gets 100 ms. The first version also freed
a slice before the queued AES-CBC jobs had read it, which only a scenario with that cipher showed.

### 10 Gbit/s

| Change | Its own gain |
|---|---|
| The generator's filler is vectorized | The function was 18% of the generator, which fell from 0.95 to 0.88 cores |
| A read ends at 256 KiB. The first request alone had been 1.5 MiB, more than a core's cache | 10.1, 9.9 and 9.4 Gbit/s against 10.0, 8.9 and 7.7 in alternating runs |
| Rounds are up to four times rarer while the link has a backlog | Not timed alone. Waking other threads, mostly idle witnesses, was 9% of the worker |

900 kpps allow a thread 1.1 µs a packet. In a passing run the worker and its witnesses took 0.98: 0.37 in `sendmmsg`, 0.12 in `recvmmsg`, 0.14 in
AES-GCM and 0.05 copying. The generator took 0.98 too. The same code takes up to 1.7 µs while the host is busy, so the scenario
passes only on a quiet one. Removing the worker's remaining copies would gain 5%, and is not done.

## Do the tests see a broken rule?

Each rule was removed in turn. The random test runs 12 seeds of moves, seals, rekeys and replays.

| Removed | Scripted tests that fail | Seeds that fail |
|---|---|---|
| Deliver only after the commit | 2 | 3 |
| Raise the fence on release | 2 | 1 |
| Register the merged mark | 2 | 0 |
| Collect from every predecessor | 1 | 12 |
| Wait for every end marker | 2 | 0 |
| Wait for the echo | 1 | 0 |
| Answer only for the worker's own ID | 0 | 0 |
| Accept a response only for the current epoch | 0 | 0 |

The random test never lets a tunnel idle, so it cannot see a skipped registration. The first rule with no
failure has a second guard, as the response names its source. The other showed a gap, for which
`IgnoresResponseThatWasDelayedFromEarlierAcquire` was added.

## Order without an egress front end

On the relay, an echo shows that the source's last packet has left. A direct source can only know that its interface has
taken it, and releases after that. The release and the target's ledger round then act as a guard time.

In a simulated move at 100,000 packets/s, with 50 µs per hop:

| The source's way out is slower by | Packets that arrive late, all of them outside a window of 32 |
|---|---|
| 140 µs, 200 µs | 0 |
| 400 µs | 14 |
| 600 µs | 34 |
| 1 ms | 74 |

There is no further guard time. On shortest paths, two nodes' distances to a peer differ by at most the distance between
them, which the release itself travels. What remains is a queue behind the source's interface, and a fixed time would
lengthen every pause without bounding that queue.
