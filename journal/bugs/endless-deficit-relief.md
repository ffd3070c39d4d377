# A deficit that no arrangement ends kept the scheduler writing

**Found by** an independent model tester's reading of [an earlier fix](restart-leaves-pool-without-reserve.md), which caused it.

**How it showed.** Three tunnels each committed 55% of a node, and one of four nodes died. In the test, the scheduler then made 1,120 store transactions in every 10 s.

**Cause.** A tunnel got a new fallback whenever its fallback had a deficit, even if that deficit arose only from the loss of another failure domain. The change relieved nothing, and each change starts another repair.

**Fix.** A tunnel leaves its fallback only if that worker could not cover the loss of the tunnel's own domain. Every change then lowers an excess, so the repairs end.

**Test.** `AssignmentTest.RepairEndsAlthoughADeficitRemains`.
