# Three rare violations of committed rates

**Found by** a model's acceptance runs, and the last by calculation. All are open.

| Fault | State | Test, expected to fail |
|---|---|---|
| `noisy_neighbor` on the direct path delivered 98.8% of a commitment in one of seven runs, in which the generator dropped packets too | Not traced. Its 356 drops would explain the loss, which is about 240 packets. One more run on busy cores was invalid: the generator dropped 266,413 | `test_flood_on_the_direct_path_takes_no_committed_packets` |
| A full relay front end built a queue with a p99 delay of 508 ms, just before the host stole two cores | The survivor uses 0.93 of a core. A larger [factor](../frontend-admission.md) would admit less than the 110 Mbit/s that the manual states for a default cluster | `test_full_relay_builds_no_queue` |
| After a loss, the hash overloads a front end of a full group with a probability below 1% | Routers choose the front end, so only admitting one front end's capacity for a whole group would exclude it | `KnownIssueSomeSpreadOfAFullGroupOverloadsASurvivor` |

For the last, a bound of one in a million in place of 1% was built. Its test then passed, but two remaining front ends admitted 137 small tunnels where the manual promises 158, and a group with three large tunnels 80 small ones
where its test requires over 100. Six tests of admitted capacity failed, and an upgraded full cluster would refuse sign-ins. It was not kept, because no bound above zero removes the fault.
