# A refused restore had already changed the store

**Found by** an independent test and a review.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `store_generation` is set, the disks are empty, and `--revive all` is missing | The controllers used the empty store, and every tunnel went down | The command raised the store's generation before its checks | The first transaction of the replacement writes it, together with the mark that makes controllers wait |
| The autoscaler is on, and capacity is short | Tunnels were deleted, and only some created | The dry run ignored all capacity | The dry run counts only running machines. If more could help, the restore asks the autoscaler for them, waits, and checks again, all before its first change |
| A VNI is reserved | The refusal came after deletions | The dry run assumed that front ends would confirm, and ignored that the restore deletes the VNI's present network | The restore waits up to 5 s until each VNI is released |
| A group has three or more front ends | A valid restore was refused | The dry run took every front end for withdrawn | The scheduler's responses name the withdrawn ones |

Adding imaginary nodes to the dry run was the other option for the autoscaler. It would have had to guess their failure domains and front ends, and would still have failed halfway if a machine did not start.

**Cost.** A restore that is refused at `max_nodes` leaves the pool grown until it scales in. One that is refused for a withdrawn front end leaves its audit entry.

**Tests.** `AutoscaledRestoreTest`, `FrontendCapacityRestoreTest`, `DeletesNoNetworkWhoseVniItCannotUseAgain`, `RefusesVniThatAFrontendMayStillForwardForAnotherTenant`, and `test_each_repair_increments_the_generation_and_an_emptied_store_needs_a_restore`.
