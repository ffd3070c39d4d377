# Two tests of the API client needed a TLS handshake within 250 ms

**Found by** a model that paused the unit tests at random times.

**Cause.** In its first round, the client gives each controller 250 ms for a handshake, and then tries the next.

| Test | After a late handshake | Failed runs with one pause of 400 ms | Fix |
|---|---|---|---|
| `ChangeIsAppliedOnceIfAControllerPausesBeforeItResponds` | The request never reached the paused controller | 10 of 48, and now 0 of 48 | The handshake has the whole attempt's 2 s |
| `ClientSkipsHungControllerBeforeAttemptTimeout` | The second round waited 48 h for the hung controller | 15 of 120, and now 0 of 40 | The handshake has 5 s |

The client is unchanged, and so are the assertions.
