# A deposed scheduler stops live nodes

**Found by** an independent model tester of the operator's tools. A stop command failed once, and the scheduler was then paused or cut off from the store. Its successor stopped
the nodes and started them again. The old scheduler's retry then stopped 3 of 6 active nodes without a drain, and their tunnels lost 0.7 to 0.8 s of traffic.

**Cause.** The lease fenced store writes, but not commands. Cancelling them at the loss of the lease is not enough, because a resumed process runs its timers before it reads the store.

**Fix.** A command starts only within 1 s of a linearizable read that showed the lease. Losing the lease empties the queue, and sends SIGTERM to the commands that are running.

**Cost.** Four reads a second while nodes start or stop, and no command starts without a store quorum. A command that is already running when its controller is paused or killed still finishes.

**Tests.** `CommandProvisionerTest.RunsNoQueuedCommandAfterThePermissionHasEnded` and `AutoscalerTest.ProvisionerMayActOnlyWhileTheSchedulerHasOperations`.
