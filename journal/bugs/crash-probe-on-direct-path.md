# The crash probe gains nothing on the direct path

**Found by** the measurements of [standbys](../standby-failover.md), which did not trace it. **Partly fixed.** P3 is not affected.

## How it shows

`crashed_node` kills a node with 2,000 tunnels. The outage was 36 ms on the relay and 183 ms on the direct path, as for a silent node.

## Cause

Witnesses probe the dead node's UDP port five times within 75 ms of the end of its control connection, and report it when ICMP says that the port is closed.
Four kills of idle direct nodes on a busy machine, two of them with `icmp_ratelimit` at 0, showed two causes:

- The UDP ports closed 66 to 100 ms after the kill, which is around the last probe. The kernel probably releases the process's AF_XDP sockets first, and waits for RCU grace periods.
- Linux limits ICMP errors to one a second for each address after a burst of six, except on loopback, where a local relay cluster runs. Ledger rounds to the closed port use that burst too.
  In one of the two kills with the default limit, `IcmpOutRateLimitHost` counted 23, and the eviction took 269 ms. The other three took 90 to 95 ms.

The second cause also applies to relay nodes on separate machines.

## Fix of the first cause

A direct node holds a duplicate of that socket as descriptor 1023, because the kernel releases the highest descriptor first. Linux does not promise that order, and another one only restores the delay.
Each figure is from a kill to the eviction, for four kills on a busy machine:

| Packets/s in the cluster | Before | After |
|---|---|---|
| 56 | 140 to 150 ms | 68 to 75 ms |
| 4,200 | 143 to 160 ms | 18 to 72 ms |

## Why the second is not fixed

A fix needs a signal that no rate limit affects, such as a TCP connection from each witness, which is a new protocol between nodes. It would shorten an outage that is already a sixteenth of P3's limit.

The 30 ms by which a failover was [once longer than in 0.2.0](../cost-of-fault-fixes.md) belonged to the design without standbys. Its 381 to 408 ms are now 36 to 183 ms.

## Tests

`test_crash_of_a_node_releases_a_udp_port_before_its_rings` checks the descriptor.
`crashed_node` requires an outage below the shortest timeout, 150 ms. With the first fix, three runs on the direct path of an idle machine passed, with 126 to 141 ms. So `make acceptance` no longer expects it to fail, and the rate limit is a documented limit.
