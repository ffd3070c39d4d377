# A repair from old disks rolled the store back in the same generation

**Found by** reading [the design of the members' start](store-member-start.md), which admitted it.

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

## What remains

The lost writes themselves have no copy that answers, so nothing can restore them. New writes can close a gap of a few revisions before a member reports it
(`test_store_that_was_rolled_back_without_controller_has_no_old_sa`, expected to fail). The store then lists the old SAs, and
[the nodes refuse to use them](old-sa-restarts-at-zero.md). Members that remembered a random mark of each controller's start could reveal such a gap too; that was not tried.

An independent model tester showed that rekeys and changes of tenants advance neither reported revision, so their loss goes unnoticed
(`test_rollback_without_a_change_of_steering_is_detected`, expected to fail). Tunnels then showed `up`, devices' rekeys failed, and the gateway's own rekeys looped with 40% loss.
The fix that is left to try is a field in `SteeringSubscription` with the highest revision of any heartbeat. A trial of it passed the tester's case, but had no independent test.
Also, the watch can restart a controller before it logs that writes were lost, so that message should precede the request.

No fix covers a restart of every process. Let the disks be copied at time T. In one history, everything loses power at T. In another, it runs on, loses power, and gets the copies back.
Every process then starts with the same disks and no memory, so it acts the same in both, and in the first it must keep the IKE SAs.
