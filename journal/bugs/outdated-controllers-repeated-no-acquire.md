# Outdated controllers repeated no acquire

**Found by** a review.

**How it showed.** In a unit test. If the controller with the newest revision dies with the store, every other one is outdated. An acquire that a worker refused, or that stalled, then stayed so for the whole outage.

**Cause.** A refusal might have meant that a missed write had deleted the tunnel, and a new acquire would revive it. Deletions and moves left the same fence on the worker, so an outdated controller repeated nothing.

**Fix.** A deletion leaves the highest epoch below the first epoch of its revision. An outdated controller waits only if the fence is that of a revision which it lacks.

**Cost.** None was measured. A tunnel that was moved and then deleted in the missed writes can be acquired again on its old worker, as after a failover by such a controller. Front ends that know of the deletion steer nothing to it.

**Tests.** `OutdatedControllerRepeatsARefusedAcquire`, `DeletionLeavesTheFenceOfItsRevision` and `OutdatedControllerAcceptsNoHandshakeAndRevivesNoTunnel` in `TunnelPlacementTest`. The last one's fake worker now has the fence of the deletion.
