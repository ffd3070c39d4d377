# Installing and upgrading on a clean system

**Problem.** Every test ran on a development machine, which has more packages than `packages.txt` lists. The units had never run under systemd, and the upgrade
had been tested only with a local cluster, which converts its own files.

**Method.** Roots from `debootstrap --variant=minbase`, with only `make` added. The machine was overloaded throughout, so no duration here is a benchmark.

| Check | Result |
|---|---|
| The README's first tunnel, and `make package` | Passed |
| `make demo` | Built and ran. It failed on time alone: the generator sent 91% of its plan, and P4's throughput was 78%. The untimed demo passed |
| The package in a root without build tools: strongSwan through a move and a node's death, on the relay, the direct path and DPDK | One IKE SA and one child SA in each run. No move lost any of 500 pings |
| The example network in that root | `down` failed without `/bin/kill`, and left strongSwan running. `procps` is now in its group. The README's steps had hidden this, because CMake depends on `procps` |
| The four roles' units and `ipsecgw-announce` under systemd, on Linux 6.12 in QEMU, on the direct path with BGP | strongSwan's traffic passed through two moves and the death of the unit's node |
| The upgrade of 0.4.0's example deployment with three strongSwans (`test_deployment_upgrade.py`) | The tunnels returned 3.5 to 6.9 s after the start, with their IKE SAs, in 8 runs |

**A wrong guess.** In the first guest, systemd's watchdog killed the node and the front end again and again, after 30 s of CPU time without a log line. That looked like
a loop on a call that the sandbox refuses. But nodes outside the sandbox were as silent: both roles calibrate before their first notification, and the emulated CPU was far too slow for that.
The second guest had `WatchdogSec=400`, a `failure_timeout` of 20 s and a slower health check, and otherwise the packaged units. Under `strace`, `bpf` is still the only call outside `@system-service`.

**Not covered.** DPDK's drop-in has not run under systemd.
