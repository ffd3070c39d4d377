# How the gateway is compared with `ipsec-secgw` on kernel-bypass links

## The problem

On veth, the kernel takes most of every gateway's time, so the comparison says little about either program. With `data_path: dpdk` a packet costs a few hundred
nanoseconds. The generator of the other benchmarks encrypts, sends and checks each packet as it goes, and cannot reach that rate. And `ipsec-secgw` polls, so its
CPU time means something only while it is saturated. [Results](../docs/results.md#kernel-bypass) describes the method that follows from this.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Far end of the links | A memif server of our own, without DPDK. It copies straight from a trace into the client's buffers, and then demotes the lines as DDIO would | DPDK's server, which adds a copy through its own buffers and leaves the lines in the sender's private cache |
| Generation | A trace that is encrypted in advance, with the keys that the simulated peers negotiated | A short trace in a loop, which the replay check refuses |
| Verification | Capture everything, and check every byte afterwards | Checking on arrival, which costs about as much as the gateway's own work. Sampling, which cannot see a duplicate inside ESP |
| Load | Flow control, by the rings' occupancy and by the packets in flight | An open-loop search for the highest lossless rate. A ring holds about 2 ms of traffic, so on a shared host that measures the host's stalls |
| Empty polls | `ipsec-secgw` is credited with an upper bound of the time for which its rings were empty. ipsecgw gets no credit | Crediting both, which would hide the cost of ipsecgw's wake-ups |

The rings' occupancy alone is not enough for flow control. A worker moves its ring into a queue of its own, so that ledger answers can overtake data, and the ring
then looks empty however far behind the worker is.

The credit alone is not enough either. In one run on an overloaded machine, `ipsec-secgw` had empty rings for 58% of the time and cost 1,054 ns after the credit, against about 580 a few minutes earlier.
So such trials are void.

A prepared trace cannot follow a rekey. So only idle tunnels rekey, as often as the whole population would.

## The settings of `ipsec-secgw`

CPU ns per mixed packet with 2,000 tunnels, on a Xeon VM whose other cores were compiling. Each series alternates its rows. All use the default action type,
`aesni_gcm` and bursts of 64, unless the row says otherwise.

| Ring size / queued frames | Other setting | First series | Second series |
|---|---|---|---|
| **512 / 512** | | **512, 544** | **521, 559, 592** |
| 1,024 / 1,024 | | 608, 599 | 564, 568, 597 |
| 4,096 / 2,048 | | 650, 656 | |
| 256 / 512 | | | 569, 573, 573, with up to 2% loss |
| 512 / 768 | | | 524, 556, 626, with up to 4% loss |
| 1,024 / 1,024 | Bursts of 128 | 567, 510 | |
| 512 / 768 | Bursts of 128 | | 535, 555, 582, with up to 2% loss |
| 1,024 / 1,024 | Bursts of 256 | | 655, 670, 685 |
| 1,024 / 1,024 | `aesni_mb` | 587, 558 | |
| 1,024 / 1,024 | cpu-crypto | 749, 732 | |

Small rings keep its buffers' headers in the cache. Bursts of 128 are within the noise of the chosen row. A ring of 512 holds under 0.3 ms of traffic, which only flow control makes
lossless. ipsecgw keeps its default of 4,096, as it would in production.

An earlier, separately written rig gave 569 and 571 ns for the same executable with rings of 1,024, in runs that alternated with this rig's 562 and 533.

## The first runs of ipsecgw

These are no results. The machine's load was 100 to 150 on 32 cores, the hypervisor stole between 0.8 and 8 cores when it was sampled, and the fast path was still being tuned.
They show where the time goes. The runs of this table lost no packet. One later run with 20 tunnels and 200,000 packets lost 2%, about one window, for a cause that is unknown.

| CPU ns per packet | Worker | Three witnesses | Front end | `ipsec-secgw` in the same minutes |
|---|---|---|---|---|
| The first DPDK path | 839 | 229 | 307 | 556 |
| The same with 15,000 tunnels | 1,112 | 356 | 397 | 761, not saturated |
| With a tuned fast path, and no UDP checksum for ESP without DF | 696, 607 | 260, 200 | 341, 280 | 577 (not saturated), 586 |

- The three witnesses took about 0.25 cores, nearly whatever the rate. Over half of that was the kernel's work for their polls. Their cost per packet falls only as the worker gets faster.
- The memif driver took half of the front end's time, mostly in cache misses on buffers' headers. Rings of 1,024 gained nothing, because the smaller window also lowered the rate.
- Prefetching the second line of a transmitted buffer's header lowered that driver's transmit function from 0.46 and 0.52 of the steering function's time to 0.33, in one profile. The totals were too noisy to confirm it.
- Higher inlining limits for GCC, real-time priority for the witnesses and a window of 8,192 showed no gain that exceeded the noise.
