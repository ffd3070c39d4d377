# A standby was in its owner's failure domain while a move waited

**Found by** a review, and reproduced by an independent test.

**How it showed.** Over 64 moves waited for a paused worker, the only controller died, and then the owners' domain. The 13 tunnels whose standby was in that domain stayed down.

**Cause.** The shard named the assignment's fallback as the standby if it was on another node. During a move, the scheduler has chosen that fallback for the next owner.

**Fix.** While the fallback is another owner's, the present standby stays if it is in another domain. Otherwise the shard takes a worker that is, the fallback first.

A first version still switched to a fallback in another domain, and up to 8 of 40 tunnels stayed down. Each had had the paused node as its standby. That node probably missed the wipe of its copy, and won the claim against the new standby, to which the front ends steered.

**Open.** That can follow any change of a standby whose wipe is lost with the last controller. Both takeovers have one epoch, and only a controller lets one ask the other for the counters, because neither knows which copy is revoked.
`StandbyTest.KnownIssueRevokedCopyThatWinsTheClaimNeedsAController` shows it.

**Cost.** Until the move starts, the standby may have no reservation.

**Test.** `TunnelPlacementTest.StandbyAvoidsTheOwnersFailureDomainWhileAMoveWaits`.
