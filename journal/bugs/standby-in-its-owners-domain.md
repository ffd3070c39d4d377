# A standby was in its owner's failure domain while a move waited

**Found by** a review, and reproduced by an independent test.

**How it showed.** Over 64 moves waited for a paused worker, the only controller died, and then the owners' domain. The 13 tunnels whose standby was in that domain stayed down.

**Cause.** The shard named the assignment's fallback as the standby if it was on another node. During a move, the scheduler has chosen that fallback for the next owner.

**Fix.** A fallback that was chosen for another owner counts only if it is in another domain than the present owner. Otherwise the present standby stays, or the shard selects a worker in another domain.

**Cost.** Until the move starts, the standby may have no reservation.

**Test.** `TunnelPlacementTest.StandbyAvoidsTheOwnersFailureDomainWhileAMoveWaits`.
