# One tunnel can saturate its worker

**Found by** the scenario `single_tunnel`. **Open.**

The scenario sets each node's capacity to 20 Gbit/s, commits 5.5 Gbit/s each way to one tunnel, and moves it ten times. One run on each path, on an idle 32-vCPU VM:

| Path | Delivered, of 10.1 Gbit/s | Worst loss in a move | Worst bin |
|---|---|---|---|
| Direct | 9.5 | 9.1% | 50% |
| Relay | 7.6 | 29% | 45% |

A tunnel runs on one thread, which owns its counters and replay window. The configured capacity is above what that thread carries, so admission protects nothing.
A fix would spread one SA over several threads, which is a new design and was not attempted.

Calibration errs the other way. It does not count on runs of packets, and rates a worker below 100,000 packets/s on the direct path and near that on the relay.
So it refused the 1.1 Gbit/s tunnel of `calibrated_fast_move` on the first, and one of its moves on the second. P5 permits that, but such a tunnel then needs a configured `capacity`.

`make acceptance` expects both scenarios to fail in these ways. `fast_move` checks P4 at 1 Gbit/s with a configured capacity.
