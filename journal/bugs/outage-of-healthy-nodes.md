# The scheduler's death delayed tunnels on healthy nodes

**Found by** a model reviewer who read the journal for untraced results. **Open.**

## How it shows

In three of four runs of `full_scale`, tunnels whose nodes had not failed had an outage of 1.6 to 1.8 s, twice after the kill of the scheduler. Only IKE and API requests should wait then.
The scenario allowed it, because its only limit was P3's 3 s.

## Cause

After a fault, the load tool probes tunnels every 50 ms. For this fault that is 36,000 packets/s, spread over 400 otherwise idle nodes, where each packet costs up to six wake-ups.
A new run on the relay sampled `/proc/stat` every 250 ms:

| Busy share of the cores | Second before the kill | 3.5 s after it |
|---|---|---|
| 13 of the nodes | 69 to 72% | 93 to 98% |
| 6 of controllers and etcd | 67 to 84% | 54 to 72% |

The nodes' cores saturate at once, and stay so for as long as the probes last, well beyond the takeover. That run's outage of 959 ms was only delay: no packet was lost or took over 250 ms.
So the likely cause is the probes' load on shared cores, and not the takeover. No run without the probes has confirmed that.

On the direct path and another VM, the interruption was 2.5 s with release 0.3.0 and 2.4 s with the later fixes, with packets lost or over 250 ms late. In one more run, which a timeout ended before that kill,
the death of a node during the reconnects cost 2,962 ms, against 669 and 880 ms in those two. It was not traced. So P3's margin is small in this scenario.

## Tests

The scenario keeps its probes, and now allows no lost or long-delayed packet after that kill (`max_interruption: 0s`). `make acceptance` expects that limit to fail, up to P3's 3 s.
`chaos` and `site_partition` lose controllers on smaller pools.
