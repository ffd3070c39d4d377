# A completed witness proposal stayed in the store forever

**Found by** the simulator, in two seeds.

**How it showed.** After all faults had ended, one node kept an empty witness set, and another was reported as changing its witnesses forever.

**Cause.** The owner completed a proposal and then fell silent for a while. The scheduler stored the new set during that silence, but cleared the proposal only for an owner that was reporting.
When the owner returned, its set equalled the stored one, so nothing cleared the proposal. The planner waits for a healthy proposal to complete, so it never proposed again.

**Fix.** Each change of a live owner's stored set clears the proposal. The planner repeats one that is still needed. An eviction still records the set to which the witnesses saw the owner move.

**Cost.** At most one more store write for an owner that changes its set while it is silent.

**Test.** `MembershipJoinTest.StoringTheNewSetOfASilentOwnerClearsItsProposal`.
