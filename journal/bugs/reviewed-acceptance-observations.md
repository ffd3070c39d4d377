# Old observations that break no promise or no longer reproduce

A model reviewer listed these from the journal. Each was checked against the code and, where one machine can run it, repeated.

| Observation | Result |
|---|---|
| Recovery of 60,000 tunnels from a power loss takes 49 s | No time is promised for it, only that `is_ready` waits for the last tunnel. In [that run](../power-loss-recovery.md#runs) both took 49 s |
| A tunnel once resumed 3.07 s after `is_ready` (audit finding 18) | Readiness then ignored tunnels. It now counts each until it has a node and a child SA (`InterruptionTrackerTest`), and every audit ends with a crash of all processes |
| Interruptions of 1.9 to 3.5 s in one group of [399 machines](../separate-machines.md#runs) | Seen once, before 0.2.0, with a partition that reached the machines one by one. Run 16 had four times the tunnels and passed. It cannot be repeated on one machine, so the cause stays unknown |
| An outage of 3.2 s | It had a `failure_timeout` of 1 s, and P3 assumes the default. With the default, the same scenario had 0.70 s |
| An outage of 3,381 ms | The hypervisor stole over 4 cores and the generator sent 75%, so the run was void |
| Outages of 4.1 s and 1,622 ms after a front end's loss | Each has a [probable cause, a fix and a test](../promise-audit.md#two-old-outages). New runs of `frontend_loss` had 248 ms on the relay and none on the direct path |
| 9 packets lost after a partition of the controllers (audit finding 19) | That is within P5. The [probable cause](../eviction-rule.md) is fixed, and `site_partition` allows no loss in the same fault |
| A new worker lost 47,000 packets | The [probable cause](../direct-egress.md#next-hops) is removed. A new run of `single_tunnel` at 5.1 Gbit/s lost none in 10 moves on the direct path. Its worst bin was 87.8%, so it still [failed P4](slow-moves-on-shared-cores.md) |
| A shared commitment got 98.4% in one second | Its generator stalled, and the likely cause in the division is fixed. A new run of `shared_commitment` met 99.9% in every second |
| `relay_bulk` delivers 2 to 4% above its nominal load | The generator offers that much. Each source's first run comes after 11.25 packet times on average, where a stationary source waits 14.8. With 16,000 sources of 31 packets/s, that surplus falls into the 3 s window. A model of the arrivals gives 2.8%, and -0.1% with a stationary start. Efficiency is computed from the packets that arrived, so no figure is wrong |
