# Keeping one tenant out of the shared queues

## Problem

A front end had to read a packet to drop it. In `noisy_neighbor.yaml`, a VTEP sends 2.6 Mpps at two front ends that can read
1.26. Version 0.2.0 dropped 14.6 million datagrams as `receive_buffer_full`, and another tenant got 62% of its commitment.
Separately, datagrams for a dead neighbor stay charged to their socket while the kernel resolves it, and filled the one send buffer.

## Receiving

| Option | Verdict |
|---|---|
| Hash the VNI or SPI onto several sockets | Not built. It needs no detection, but with 30,000 tenants every queue has thousands of victims. |
| `SO_ATTACH_REUSEPORT_CBPF` sends heavy flows to their own socket | Not built. One program serves every front end of a machine, its socket indexes shift when one exits, and a switch of queue reorders a flow. Raw sockets have no such group. |
| A connected socket for each heavy source | Not built. Tenants share VTEPs. |
| Copy the workers' limits into the kernel | Not built. They arrive after 50 ms or more, and the buffer fills in about 10 ms. |
| A filter on each socket that samples heavy flows (chosen) | No privilege, no coordination and no reordering, and the XDP program takes the same rules. |

Classic BPF has no state, so it cannot police. The front end weights each packet that it reads by the probability that was in
force when it arrived, and so knows the offered rates. An equal share for every flow would cut a tunnel that commits over half of a
front end, so the steering table now has commitments. It also has the peer's address, or one host could claim every
tunnel's commitment by forging SPIs. Replacing a filter takes the thread 0.2 ms (p99 0.4 ms, worst 5.9 ms), about 70 times a second.

With 32 MiB buffers, on 16 cores:

| Version | Flood, Mpps (times the read rate) | Worst committed delivery | Overflows | p99 delay |
|---|---|---|---|---|
| 0.2.0, one run | 2.6 (2.08) | 61.9% | 14.6 million | 46 ms |
| With the filter, three runs | 3.1-3.2 (2.09) | 100% | 0 | 11-16 ms |

The flooding tunnel still got about 400 kpps. TCP through strongSwan with a 30 ms round trip and 100 Mbit/s committed got 324, 514 and
566 Mbit/s beside 350 kpps.

Without privilege and with `rmem_max` at 4 MiB, the buffer fills in under 3 ms. That exposed each of these:

| Step | Worst committed delivery in each run |
|---|---|
| First version | 97.7% (with steal time), 99.897% |
| One packet in a 0.5 ms interval no longer counts as 2 kpps, and buckets refill at 1.25 times the commitment | 99.89%, 100%, 100% |
| Measuring starts at a sixteenth of the buffer | 97.7%, 99%, 99.5%, and 100% five times |
| The first rule ignores the flood's initial burst, and the link's queue counts too | 99.96%, 100%, 100% |

A few thousand datagrams still overflow there in each run, and the generator's own sockets dropped some in five of these 16 runs.

## Commitments on a host that stalls

On a busy host, a flooding tunnel in `full_pool.yaml` once got 97.9% of its commitment, and the front end counted 1.4 million drops of
586,275. Fifteen clusters at once on 16 busy cores, with 4 MiB buffers, reproduced the loss. There the front end is not overloaded: a
stall starts the episode. Virtual-time tests and traces of the rules showed these causes:

| Cause | Fix |
|---|---|
| A stall delayed a rule, but datagrams that had passed in full got its weight. In virtual time, 30 ms gave 2.4 times the true drop count | The time at which a rule applies is recorded, and an uncertain datagram gets the lowest possible weight |
| Rates were per time of reading, so a backlog looked like a larger flood | They are per time of arrival |
| With GRO the kernel decides once for up to 64 datagrams, which counted as 64 samples | Messages are counted |
| Stalls drove the spare rate to 2,000 pps for all flows together. Coalesced flows then had gaps of 108-128 ms in virtual time | The minimum is an eighth of the uncommitted read rate, up to 64 kpps |
| A flow that its worker limited seemed to have no commitment, was cut to about 1,000 pps, and kept the episode alive | Only flows without a commitment are cut despite spare capacity |
| After its flood ended, a flow still lost committed packets 70 ms later | A gap between samples lowers the estimate at once, and the reservation covers what the kernel dropped |

Each row has runs of 15 clusters on 16 cores. Other load on the host varied, so the rows compare only roughly, and no fix was measured alone.

| Version | Runs that violated P5 | Worst delivery |
|---|---|---|
| Before | 7 of 15 | 89.1% |
| 500 more messages a second for each flow, instead of the minimum spare rate | 5 of 60, and 7 of 15 and 12 of 30 with even less CPU | 99.6% in the 60 |
| Final | 1 of 15, in which the receive buffer overflowed | 99.509% |

The limit of 500 messages made rules for quiet tunnels after a burst of six packets. With five or ten clusters at once, the final version held
P5 in 35 of 35 runs. Three more attempts failed in virtual time:

- A history of 64 rules covered only 32 ms of a filling queue. Older datagrams then got the weight 1, and the overflow sustained itself.
- Lowering the estimate after one missing message, instead of four, passed enough of 16 coalesced floods to overflow the queue.
- So did a constant 64 kpps, on a thread that reads 200 kpps.

A stateless filter remains a probabilistic guarantee. If a flood ends while the front end is stalled, its rule stays until the thread runs.
Two of the virtual-time tests fail for 2 and 1 of 12 other seeds of the kernel's random numbers. A flood from a tunnel that commits
55% of the thread overflowed the queue for about 300 ms in virtual time, beside two other floods.

With the least CPU, inbound packets were also lost in runs without any rule. Traces of such losses showed the workers' failure budget
for the peer's address exhausted, probably because a stall delivers the forgeries in one burst.

## Wrong guesses

- Hashing only the /64 of an IPv6 peer made a forger and its victim one flow. The /64 is now only the aggregate.
- A moving average over intervals forgot each of 1,000 slow flows between its samples, and the victim lost 94%. A filtered
  flow now waits for 16 samples.
- TCP first got 64 Mbit/s even without a flood. All its losses were in strongSwan's own 208 KiB socket, which the test now enlarges.
- A front end that seemed to hang had been killed by the kernel. On Linux 7.3 with `CONFIG_HARDENED_USERCOPY`, `SO_RXQ_OVFL` oopses when
  a socket that has had a drop receives TCP from a VXLAN device on the same machine. `SO_MEMINFO` gives the same count.

## Sending

| Option | Verdict |
|---|---|
| Ask netlink for unresolved neighbors, and drop their packets | Not built. The first packet to each of 200 dead neighbors already fills a default buffer. |
| A second permanent socket for unconfirmed destinations | Not built. A new live destination would wait behind the dead ones. |
| A temporary socket whenever the buffer is full (chosen) | No state, and no cost otherwise. Its datagrams outlive it, and `unres_qlen_bytes` bounds each neighbor's queue. |

The test for raw ESP first passed on 0.2.0 too, because a small probe fits into the last gap of a full raw socket. A large probe
failed there, and also showed that the temporary raw IPv6 socket never opened.
