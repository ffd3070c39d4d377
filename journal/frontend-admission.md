# Admitting what the front ends carry

## Problem

A default cluster was filled to refusal with 219 tunnels of 1 Mbit/s, and lost one of its two front ends. The other delivered
59 to 64 of 107 kpps, with a whole core. The outage of 12 s was no slow failover: the full receive buffer delayed every packet
by 0.7 s until the run ended. All figures are from 16 cores of a 32-vCPU EPYC VM whose other cores were compiling.

## The cost of a packet

Calibration stated 7.6 µs, and the survivor spent 16. In its profile, `sendmmsg` had 81% of the time, and waking the receivers
alone had 27%. A calibration on one thread wakes nobody, finds every packet in its own cache, and sent to one worker. Within
one run the saturated rate also moved between 66 and 100 kpps, with no change of the offered load.

| Option | Result |
|---|---|
| Receivers on other threads during the calibration | Not built. A wake-up's cost depends on whether the other core is idle, so the result would follow the load at the start. |
| Correct the capacity from the running cost | Not built. Commitments are admitted before their traffic exists, and an idle front end's cost per packet is mostly wake-ups. |
| Eight workers, 32 networks and two packets in a link message; the fastest batch times 2 | 147 tunnels. Nothing was lost, but the survivor was saturated, with a p99 delay of 80 ms. |
| The same, times 2.4 (chosen) | 89 to 101 tunnels in three runs under heavier load, and about 120 otherwise. Nothing was lost after outages of 0.25 to 0.30 s, and the p99 delay was 5 to 10 ms. |

The factor is fitted on loopback, where a sender also pays for the receiver's softirq. It was not measured with a physical NIC.

### The factor does not hold on an idle host

On all 32 cores of an idle VM, `frontend_loss.yaml` failed three runs of three. The survivor saturated at 44 to 55 kpps and built a standing
queue, and 46% of its time was in `sock_def_readable`. The wake-ups were the load generator's: its process made 69,000 voluntary context switches a
second, stall monitors included, and all nodes together 3,500. It sizes itself for the 490 kpps that the scenario plans, although admission refuses nine
tenths, so 14 mostly idle threads each sleep between packets.

| Variant, three runs each | Tunnels | Outage | Median delay | Passed |
|---|---|---|---|---|
| Factor 2.4, 14 generator threads | 99 to 111 | 1.7 to 12 s | 3 to 791 ms | 0 |
| Factor 2.9 | 69 to 86 | 0.25 to 6.1 s | 2 to 9 ms | 1. Another admitted under the minimum of 80 |
| Factor 2.4, a copy with `generator_threads: 2` | 95 to 99 | 0.24 to 0.30 s | 0.7 ms | 3, with the survivor at 0.9 of a core |

I guessed that the factor was merely too small, but a larger one still saturated at 42 kpps. No remote device makes the gateway pay for its
wake-ups, so the generator now reads on a timer and takes arrival times from the kernel. `sock_def_readable` fell to 5% of the survivor's time.
That raises every loopback efficiency figure, of old releases too.

The scenario then failed for a second reason, on 18 cores of a Xeon (Ice Lake) VM. The fastest batch took 2.4 µs a packet there and the saturated
survivor 7.2 µs, with no single large item: a factor of 3.

| Factor, three runs each | Tunnels | Survivor's cores | Median delay | p99 delay | Passed |
|---|---|---|---|---|---|
| 2.4 | 287 to 288 | 1.01 | 45 to 88 ms | 195 to 369 ms | 0 |
| 2.8 | 239 to 246 | 0.93 to 0.98 | 1.2 to 1.4 ms | 14 to 77 ms | 3, before the bounds on delay |
| 3 (chosen) | 221 to 232 | 0.93 to 0.94 | 0.8 to 0.9 ms | 4 to 10 ms | 3 |
| 3, earlier, just before a run in which the host stole 2 cores | 222 to 239 | 0.96 | 0.9 to 14 ms | 4 to 508 ms | 1 |

The scenario now bounds the delay, because one run had an outage of only 0.38 s but a median delay of 352 ms. One run on an idle EPYC VM
then passed with 110 tunnels, a p99 delay of 1.2 ms, and the survivor at 0.74 of a core.

## How many front ends count

- With keepalived, three machines counted as two, and one carries the traffic. Front ends now record that they have virtual addresses.
- A load balancer divides flows between machines, so a machine with fewer front ends gives each a larger share.
- Admission compared the total with the sum of the survivors, but hashes place tunnels independently. Two tunnels of 60%
  overload one of two survivors half of the time.

| Bound on the busiest survivor | Verdict, by calculation |
|---|---|
| Mean plus three standard deviations | Admits three tunnels of 60% on 20 front ends, which collide with a probability of 15%. |
| Bernstein's inequality | One large tunnel limits any group to a single front end. |
| Chernoff's bound at 16 fixed exponents (chosen) | Valid for any mix of sizes. Each exponent needs one sum, so admission takes constant time. |

## Default quotas

A tenant's token could reserve 1 Gbit/s, eight times a default cluster. A fixed fraction of the capacity would still let a few
tenants take everything. A tenant without quotas must now leave as much free as it holds, as dynamic thresholds do in a
switch's shared buffer. Its refusals therefore show the spare capacity once that is below twice the default quota.

## A group without front ends

The scheduler learns a group's capacity from its front ends' records. At the first start, after a restore, and after a takeover
with all of them evicted, there are none, and it applied no limit.

| Option | Verdict |
|---|---|
| Store the last capacity with the group | It does not cover the first start, and the front ends that return may be fewer or slower. |
| Admit now, and check when a front end joins | An admitted commitment cannot be withdrawn. |
| Refuse new tunnels and increases (chosen) | It is the rule for a pool without nodes. Decreases and deletions still work, and a mistyped group fails at the first tunnel. |

## The speed of the interfaces

A node with two workers calibrated 6.8 Gbit/s whatever its link. On a TAP device that reports 10 Mbit/s it now advertises
4.1 Mbit/s: both directions of a tunnel cross its interface each way, and 82% is committable. No physical card was measured.

| Option | Verdict |
|---|---|
| Use the speed as a `capacity` override | An override has independent bounds on bits and packets, so it would discard the CPU's cost model and the ciphers' costs. |
| Advertise the link as a second resource | Exact, but not built. Reservations have one cost per worker, and a scheduler of 0.2.0 would ignore the field. |
| Raise the costs per packet and per byte to their time on the wire (chosen) | It bounds both resources for every scheduler. Where the CPU limits packets and the link limits bytes, it admits less than the exact rule, at worst half. |

The front ends of a machine share its interfaces, and none knows at its start how many will follow. Each divides the speed by
its watchdog index plus one. Some index among N siblings is at least N - 1, and admission treats all as the weakest, so no record
has to change later. Groups that share an interface do not know of each other.

The link has since become [a second budget](capacity-calibration.md#the-link-as-a-second-budget).
