# Admission counted withdrawn front ends

**Found by** a model's review of the code, and reproduced on a routed deployment.

**How it showed.** Three front ends of 10 Mbit/s, one of them with a dead outside link, admitted a commitment of 11 Mbit/s. The two others had no reserve for it.

**Cause.** A group's capacity followed the store's records, and a withdrawn front end keeps its record.

**Fix.** The scheduler and dry runs leave out the front ends that `frontend list` shows as `withdrawn`. If all are, the group admits what one carries, so that a cluster without nodes can still grow.

**Cost.** A front end adds its capacity only once it is ready. Where front ends share the nodes' machines, a waiting request can start another machine in the meantime.

**Test.** `test_frontend_that_starts_without_a_router_is_not_ready_and_adds_no_capacity`.

## A router's outage grew the pool

**Found by** an independent model tester of that fix, which caused it: with a front end on each node's machine, an outage of their router started every machine up to `max_nodes`.

**Cause.** The group no longer held its commitments, and each new machine's front end was withdrawn too.

**Fix.** A group with a withdrawn front end does not grow the pool by itself. A refused request does, unless all are withdrawn. So a withdrawn front end is not replaced until its capacity is requested.

**Test.** `ColocatedFrontendTest.PoolDoesNotGrowWhileItsFrontendsAreWithdrawn`.

## Scale-in stopped the last active front ends

**Found by** the same tester: with three of five front ends withdrawn, the pool shrank to one active front end, or none.

**Cause.** Withdrawn front ends counted among a group's last two.

**Fix.** Only active ones count.

**Test.** `ColocatedFrontendTest.ScaleInKeepsTheLastTwoActiveFrontends`.

## A dead machine was not replaced

**Found by** an independent model tester of the fix for a router's outage, which caused it: while one front end was withdrawn, no machine replaced a dead one.

**Cause.** The autoscaler ignored every deficit of a group with a withdrawn front end.

**Fix.** It asks whether the group would hold its commitments if none were withdrawn.

**Test.** `ColocatedFrontendTest.DeadMachineIsReplacedWhileAnotherFrontendIsWithdrawn`.

## A new scheduler took every front end for active

**Found by** an independent model tester of the last fix: a takeover during a router's outage, with a request pending, started one useless machine.

**Cause.** Only the scheduler's memory has the withdrawn front ends, and a front end counted as active until its next status. Admission could also use its capacity until then.

**Fix.** A front end counts as withdrawn until a status says otherwise. Until each has sent one, for at most 3 s, a new scheduler neither refuses a request for capacity nor starts a machine for it.

**Cost.** Such a refusal can come up to 3 s later. A request that fits does not wait.

**Tests.** `NewSchedulerDoesNotGrowThePoolWhileItsFrontendsAreWithdrawn` and `NewSchedulerAdmitsWhatItsActiveFrontendsCarry` in `ColocatedFrontendTest`.

## Scale-in took a withdrawn front end that it had kept for active

**Found by** a model's review of the code. In a test with one active front end of four, scale-in selected two machines.

**Cause.** To try a machine, it removed its front end from a copy of the group. If the group needed that one, it added it back as active.

**Fix.** Each trial has its own copy.

**Test.** `ColocatedFrontendTest.ScaleInCountsNoWithdrawnFrontendThatItHasKept`.
