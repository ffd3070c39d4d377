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
