# Controllers refused the only store after a repair was given up

**Found by** an independent model tester of [the fix for members that a repair gave up](lost-members-replaced-repaired-store.md).

**How it showed.** The operator followed a member's advice, and deleted its data directory to give up the repaired store. `store status` showed three healthy voters,
but every change failed with "the member serves the data that `store repair --lost` gave up" until the controllers restarted.

**Cause.** A controller remembers replaced clusters for the life of its process (`FormerClusterSet`), and the advice omitted its restart.

**Fix.** The message of `check_membership` and the manual name the restart of every controller. The controllers' behavior is unchanged.

**Test.** None for the wording. The tester's control run, which restarts the controller, passed.
