# Escapes from an operator's peak rate

**Found by** an independent model tester of the API. The fourth case came from reading the code for the fix.

| Symptom | Cause | Fix |
|---|---|---|
| An endpoint ended above a concurrent `max_peak_rate` in 21 of 30 rounds | The scheduler read endpoints from the mirror, which lacks its queued changes | It reads its own model |
| `session delete` deleted a locked tunnel with a session's name | The API found no session to check, and the scheduler deleted by name | The request has a `DeletionScope` |
| A tenant's DELETE and an operator's lock both succeeded in 11 of 30 rounds | Only the API checked the lock, on its mirror | The scheduler checks it too |
| An operator's rate stayed unlocked if the tenant had just set the same one | The update cleared the tenant's mark only if the mirror had one | It always clears it |

A precondition on the record's revision was rejected for the deletion: it cannot cover a tunnel that is being created, and it
turns a 404 into a 409. A scheduler of 0.3.0 ignores the scope, so the second and third fixes apply once all controllers are upgraded.

**Tests.** In `ConcurrentRequestsTest`: `MaxPeakRateIsCheckedAgainstAnUnstoredEndpointUpdate`, `DeletionOfASessionKeepsATunnelOfThatName`,
`TenantCannotDeleteWhatAnOperatorIsLimiting`, `TenantCannotDeleteALimitedTunnelThatIsBeingCreated` and `OperatorLocksAPeakRateThatTheTenantIsSetting`.
