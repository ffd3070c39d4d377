# After a removal, the gate of a restart never passed

**Found by** an independent test.

**How it showed.** After the removal of a controller or store member, `cluster wait` reported "only 3 of 4 controllers are live", unless its first endpoint was the first controller to restart.

**Cause.** Each controller judged readiness by the role file of its own start.

**Fix.** A controller reads its role file every 2 s. If a list there has only lost endpoints, readiness no longer requires those. The procedure distributes that file first, so the gate also passes before the first restart, which it would not if controllers told each other their lists.

**Test.** `test_controller_is_ready_after_removals_without_a_restart`.
