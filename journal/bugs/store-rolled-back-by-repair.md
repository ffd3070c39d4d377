# A repair from old disks rolled the store back in the same generation

**Found by** reading [the design of the members' start](../store-member-start.md), which admitted it.

**How it shows.** One member lags, a second has an old disk, and the operator gives up the third with `store repair --lost`. The two form a quorum without the latest writes.
The controllers restarted and served an SA that the device had deleted. Starting etcd directly on old disks does the same.

**Cause.** No disk shows that it is old. The controllers noticed that the revision had fallen, but only restarted, and so forgot it.

## Fix

`RollbackFence` remembers the latest write of any controller that the watch has delivered.

- Each commit requires that write. So no controller that has seen it can push the old store's revision past the gap.
- A controller that reads a lower revision sends one transaction: if the store has the same generation and lacks that write, it deletes every SA and starts
  a new generation. etcd evaluates the condition in log order, so a stale read cannot cause it.

Discarding every SA at each `--lost` was rejected. The usual case, a dead minority with intact disks in the rest, must lose nothing.

**Cost.** One more comparison in each request to etcd.

**Test.** `test_controller_discards_sas_of_store_that_was_rolled_back`.

## If every controller restarts too

Each front end reports the revision of its steering table, and each node that of its directive. If one is above the store's, the controller confirms the store's revision
with a write that changes nothing, and then starts a new generation (`test_front_end_reveals_rollback_to_restarted_controller`). This costs a read whenever a member is ahead of a controller.

## Revisions were too weak a proof

An independent model tester showed that rekeys and changes of tenants advance neither reported revision, so their loss went unnoticed.
Tunnels then showed `up`, devices' rekeys failed, and the gateway's own rekeys looped with 40% loss. New writes could also close a small gap before a member reported it.

Every batch of a controller already writes a random ID. That write is now a `HistoryMark`: revision, key and value. Each heartbeat and steering update has the latest one, and a front end
repeats the highest in its subscription. Before a controller first answers a front end, it reads that key at that revision from every member of the store.

- One equal value, or a compacted revision, accepts the mark.
- Another value on a majority starts a new generation. One member is not enough, because its disk may be corrupt.
- Until then the front end gets no heartbeat, so it keeps its mark, and it ignores that controller's `SteerCommand`s.

| Rejected option | Why |
|---|---|
| Report only the highest revision of any heartbeat | A controller's own start closes a gap of up to 257 revisions |
| Compare the report with the controller's first snapshot | The front end may have its revision from another controller, after that snapshot |
| Write nothing until every front end has reported | A dead front end would delay each start, and one that returns later would prove nothing |

Two smaller faults were found by reading. A full store refused the request that starts the generation, so its puts are now nested, which etcd's quota does not count.
And the watch could restart the controller before it logged the loss, so a proven loss is logged before the request.

**Regression.** An independent model tester of this fix flipped one bit in the revision of a `clients` record on one member. A controller took its mark from that member's snapshot, and the revision, which the store had never reached,
counted as proof of a rollback. A mark now comes only from the watch, and a revision above its update's is ignored (`RollbackFenceTest`).

**Cost.** About 60 bytes in each heartbeat, and one read from each member for each pair of a controller and a front end. A front end follows a restarted controller one heartbeat later.

**Tests.** `test_rollback_without_a_change_of_steering_is_detected`, `test_store_that_was_rolled_back_without_controller_has_no_old_sa`,
`test_rollback_is_detected_after_new_writes_have_closed_the_gap`, `EtcdStoreTest.EndsTheGenerationOnlyForAMarkOfAnotherHistory` and `FrontendControlTest.TakesNoSteeringFromAControllerWhoseStoreLacksItsMark`.
The first two used to check the tunnel directly after the first accepted change. Detection does not precede that change, so they now wait for the log message and then check the tunnel.
`test_deleted_sa_does_not_restart_at_zero` needs an undetected rollback, so it now restarts the front end too.

## What remains

The lost writes themselves have no copy that answers, so nothing can restore them. A rollback can go unnoticed if no front end has kept a mark of the lost writes: all have restarted,
were cut off, or got no heartbeat after them. The same holds if the first one returns after etcd has compacted its mark's revision. The store then lists the old SAs, and
[the nodes refuse to use them](old-sa-restarts-at-zero.md) (`test_rollback_is_detected_after_every_frontend_has_restarted`, expected to fail).
Nodes keep no mark, because they get no periodic message from the controllers.

No fix covers a restart of every process. Let the disks be copied at time T. In one history, everything loses power at T. In another, it runs on, loses power, and gets the copies back.
Every process then starts with the same disks and no memory, so it acts the same in both, and in the first it must keep the IKE SAs.
