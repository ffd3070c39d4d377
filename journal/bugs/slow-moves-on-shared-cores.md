# Moves fall below 90% when processes share cores

**Found by** a model reviewer who read the journal for admitted violations. **Open.**

## How it shows

The worst 100 ms of a move deliver under 90% of the offered bytes, and no packet is lost.

| Run | Worst bin |
|---|---|
| `full_scale` on the relay | 79%, 88.5% and 91.1% before. 87.2% in a new run on an idle 32-vCPU VM, with two slow bins |
| `full_scale` on the direct path | 94.8 to 97.6% before, and 96.9% in a new run |
| `chaos` on the direct path | 89% on 32 cores, and 43 to 79% on 8 |
| `single_tunnel` at half its rate, on the direct path | 87.8% in one run on an idle VM. It was not traced, and may have another cause |
| The demo's larger form on two cores | Under 90% in 4 of 10 runs |

Release 0.3.0 ran `full_scale` only on the direct path, which hid the failure of the default one. It runs on both again.

## Cause

A bin falls when a thread on the packet's way [waits over 10 ms for a core](full-scale-delays.md), with or without a move. In the new relay run, 400 nodes shared 13 cores that
were 69% busy between events. One slow bin was of the 1 Gbit/s tunnel, and the other of a tunnel on a drained node. The waits themselves were not traced again.

A node that gets no core for a whole `failure_timeout` cannot be told from a paused one, and is evicted as P3 requires. That probably explains the evictions of healthy nodes
at a load average of 90 ([audit](../promise-audit.md#findings), finding 4), and in the experiment with all processes in one session.

## Why it is not fixed

The earlier attempts are in [full-scale delays](full-scale-delays.md#tried-without-gain) and [the test split](../test-split.md#the-demo-on-two-cores): other divisions of the cores, shorter
scheduler slices and `nice`. None helped. Real-time priority for packet threads was not tried, because a flooded worker would then starve its node's control thread.

## Tests

`make acceptance` expects this failure in `chaos`, and in `full_scale` on the relay, but only if no move lost a packet.
`test_move_keeps_its_throughput_on_two_cores` has the workload that the demo gave up below 8 cores.
