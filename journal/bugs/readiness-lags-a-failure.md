# `is_ready` stays true until a failure is detected (open)

**Found by** an independent model tester of the operator's tools, who saw `is_ready` for a moment during outages.

**How it shows.** Each controller was polled every 15 ms under traffic, through twelve kinds of fault, one run each on a busy machine:

| Fault | `is_ready` stayed true for |
|---|---|
| Front ends are killed | Up to 0.02 s |
| A node is killed | 0.05 s |
| Nodes are paused, or all are killed | 0.23 to 0.32 s |
| Front ends are paused | 0.60 to 0.72 s |
| A controller is paused | 2.0 s |

It never returned to true before the last lost packet of the fault. Once it was true just before a loss that [rejoining nodes caused](starting-and-stopping-nodes-withdrew-front-ends.md), which is fixed.

**Cause.** A controller answers from the latest reports. Until a timeout, a member that hangs looks like one whose next report is on its way.

**Why it is open.** No timeout removes that interval. A request could wait for a newer report of every member, which would delay each answer by 0.3 s and still miss a failure just after a member's report. That was not built.

**Test.** `test_cluster_is_not_ready_just_after_a_member_hangs`, which is expected to fail.
