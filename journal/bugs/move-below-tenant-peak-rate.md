# A move loses packets below the tenant's peak rate

**Found by** two independent model testers, of the core and of capacity.

**How it showed.** A tunnel with a constant 15 Mbit/s, within its tenant's shared 16 and `peak_rate` of 20, lost up to 7.7% of the packets within 1 s of a move or drain, as `above_peak_rate`.

**Cause.** The move took milliseconds, and the tenant's rates were divided every 200 ms. Until then the target policed the tunnel with the part of an idle worker. Reading found three more faults of this kind:

- The target started with full buckets for the tunnel's own commitment. They hid the excess, so the scheduler could take the share away just before it was needed.
- While a move waited, its demand was read only from the target, and the source got exactly the last demand with no margin.
- The division for a failed node was skipped if another was running.

**Fix.** The release that carries the counters also carries the tunnel's part of the peak rate and the levels of its own buckets. The target adds that part until a share names the
tunnel, or for 600 ms. So no kind of move depends on the scheduler's timing. The scheduler also divides as soon as such a tunnel is reassigned, which moves the shared commitment
with it. That one is not carried along, because only the scheduler knows whether it fits the target. A source keeps a proportional part, and its reports count.

Exempting an arriving tunnel from the cap was simpler, but a drain would then lift the cap. Sending the shares before the assignment is stored only makes the race shorter.

**Cost.** A few fields in two messages, and one more division for each batch of moves. Both nodes must have this release; with an older one, only the earlier division helps.

**Tests.** `PeakShareTest` on real nodes, and `SharedCommitmentTest.SharesFollowAMoveAtOnce`.

## Bursts

A part that rises brings a burst allowance, [unless the tenant has exhausted its own](rising-share-brought-new-burst.md).
