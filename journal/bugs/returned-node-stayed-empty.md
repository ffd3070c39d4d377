# A returned node stayed empty beside overloaded ones

**Found by** an independent model tester of the [eviction for light loss](light-loss-on-an-internal-link.md), which was undone. Any node that returns after a second has failed triggers it too.

**How it showed.** Four nodes had room for 12 tunnels each, and held 33. One was evicted for its loss, and returned when a second died. It then had 1 tunnel, and the two others 16 each.

**Cause.** A tunnel left an overloaded worker only for one that had room beside its failure reserve. The first repaired tunnels took their fallbacks to the returned node, and so filled its reserve.

**Fix.** If no worker has such room, the tunnel may use a worker's reserve.

**Test.** `AssignmentTest.ReturnedNodeRelievesOverloadedOnesAlthoughNoReserveFits`.
