# Checking every packet in bounded memory

## Problem

The promises are per tunnel and per packet, runs reach several hundred thousand packets a second, and a soak run lasts
hours. P4 also looks 1 s into the past of a move that nobody knew about when those packets were sent.

## Options

The first two were rejected on paper.

| Option | Cost |
|---|---|
| Record the history and check it afterwards | 24 bytes a packet: 86 GB for an hour at 1 Mpps. |
| Judge each packet on arrival, with a sliding bitmap | A loss has no arrival, and a later move or fault cannot claim a packet. A duplicate older than the bitmap looks like a late packet, which is the gateway's own blind spot. |
| Keep each record for 5 s, then pass it through streaming meters (chosen) | 120 MB at 1 Mpps, however long the run. |

When a record is finalized, every fault and move near it is known, so each meter is a few dozen lines that see packets in
sending order. What must be remembered for good (delivered indices, sequence numbers, IVs) goes into interval sets. Loss
fragments them, so beyond 2,048 intervals the lowest gaps are filled. That errs on one side only: it can report a false
duplicate for a packet that is over 1,024 gaps late, and cannot miss a real one. It assumes counter-like IVs, so a
cipher with random IVs will need another structure.

## Definitions that needed a decision

**Throughput bins.** Binning by send time sees only loss: a move that holds packets for 50 ms would score 100%. Bins
therefore use arrival time, except for packets that take at most 2 ms, because one run of 44 that straddles the end of a
bin of 100 packets would score 56%. The price is sensitivity to the machine. `fast_move` lost no packet in either of
these runs:

| Machine (32 cores) | Worst bin | Generator's own worst lag |
|---|---|---|
| Otherwise idle | 99.8% | 1.7 ms |
| Compiling, load average 52 | 73.6% | 43 ms |

The check was left as it is, and the report has `generator_max_lag_ms` so that such a run can be recognized.

**Committed delivery.** Labeling packets with a token bucket when they are sent would blame the gateway for shedding
other packets than the checker would have. A loss counts instead only while recent deliveries are below the commitment.

**Outage.** The observation has to last longer than 3 s, or the check could not fail. A single delay threshold is then
either so low that a stall at 3.5 s is a violation, or so high that the queue behind a failover goes uncounted. There are
two: 10 ms next to the outage, and 250 ms elsewhere.

A mistake: the first version charged a loss to every fault of the last 4 s. A pause and a kill 3.5 s apart, with outages
of about 0.4 s each, were reported as one outage of 3,898 ms. A packet that a later fault explains now extends an earlier
outage only if that had not ended. Two outages of 2 s with no recovery between them still fail, and both cases are tests.

## Exact definitions

**Outage** runs from the fault until the last lost packet was sent or the last delayed packet arrived. Every tunnel is
observed until 4 s after the fault and 1 s after its outage. A packet is delayed if it takes over 250 ms, or over
10 ms if it was sent within 100 ms of the fault, of a loss or of an unbroken run of delayed packets.
It is lost if it takes over 5 s. The tunnels of a failed node,
or all tunnels for another role, are probed every 50 ms, except that the slowest tenth get their first probe after 3 s.
A later fault extends an earlier outage only if that had not ended.

**Throughput** is the bytes that arrive in a bin divided by the bytes sent in it, so a stall counts even without loss. A packet
that takes at most 2 ms counts in the bin in which it was sent. Delay lowers a bin's throughput by at most 1% for
each millisecond of its longest delay, even if a large burst arrives just after the bin's end.

On a virtual machine, the tool measures when the hypervisor withholds a CPU for 2 ms or more, and reports the worst CPU's total as
`machine_stall_ms`. Outage and throughput omit the stalls of one CPU that can have held a packet: those whose end the packet's
arrival, or the next such stall, follows within the stall's own length. Loss, the delay
percentiles and any delay from load inside the machine always count.

**Renegotiation** is a handshake or a new child SA that no event asked for, or a rekey by the gateway in the first half
of both the SA's lifetime and its sequence space.

A run is **invalid** if the generator sent under 99% of the planned packets, or if its own sockets dropped any. It is
open loop, and skips packets that are over 250 ms late. Without CAP_NET_ADMIN, `net.core.rmem_max` limits its buffers and
the gateway's: allow 4 MiB or more for the large scenarios.

For `chaos`, an episode starts when every process is a member again and every tunnel has passed a probe. The run fails if that takes 45 s, or if a process crashes.

P3, P4 and P5 are suspended from 250 ms before overlapping faults, starvation, or loss or reordering on data links, until
the cluster has recovered. The report calls these faults *exempt*. P1, P2 and P6 always apply. If an exempt fault
overlaps no other, a renegotiation still violates P3, and every promise applies again 3 s after the fault ends.
