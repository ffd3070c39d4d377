# What the fault fixes cost

Release 0.2.0 (05fcbc4) and the code with the fault fixes, except the last change to the flood filter, ran alternately on one 32-vCPU VM.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| `efficiency`: packets per CPU-second | 38,203; 36,175; 42,113 | 36,496; 36,582; 39,774 |
| `efficiency`: p99 delay, µs | 1,511; 1,727; 1,455 | 1,711; 1,767; 1,519 |
| `efficiency`: setups per second | 4,419; 4,261; 4,572 | 2,929; 3,046; 3,136 |
| `node_death`: outage, ms | 379; failed at its start; 348 | 408; failed at its start; 381 |

- The median efficiency is 4% lower, which is inside the old range. The host was more contended in the first two old runs, which may hide some cost.
- Setups are 31% slower. The likely cause is the copy to a [backup and the stored claim](handshake-backups.md), which add two round trips to a
  handshake. They were not measured separately. The claim could join the session's transaction once no shard of 0.2.0 can be running.
- The failover is about 30 ms longer. [Eviction](eviction-rule.md) is no slower, and the rest was not traced.
- Both failed starts were moves that admission refused, so calibration noise still fails this scenario.

`full_scale` did not finish within the comparison's timeout for either version. One later run with all fixes violated P4 (worst bin 88.5%, no loss),
as 0.2.0 does. Its drain took 10.2 s, and it set up 1,729 tunnels a second.
[Later runs](bugs/full-scale-delays.md#the-direct-path-with-standbys) show that the pool's size costs more setups than the backups and claims do.
