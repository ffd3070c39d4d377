# A wave of sign-ins collapsed

**Found by** `regional_scale` on an overloaded machine: 16 renegotiations without a fault, 125 of 100,000 handshakes that never ended, and first child SAs that carried nothing for 38 s.
No log of those runs remains, so their causes are inferred from a reproduction.

**Reproduction.** 25,000 laptops start at 3,000 a second against 3 controllers and 12 nodes. With a load average of 110 to 190 on 32 cores, these complete 200 to 300 a second. One run each:

| | Before | After |
|---|---|---|
| Sign-ins that completed | 10,877 | 25,000, in under 90 s |
| Takeovers of the scheduler | At least 3 | 0 |
| Renegotiations | 6,492 | 0 |

The load differed between the runs, so the absent takeovers may be chance. The second run had all fixes but the last. They were not measured separately, and each has a unit test.

| Cause | Fix | Test |
|---|---|---|
| A half-open SA expired 30 s after IKE_SA_INIT, also between two EAP rounds. The laptop then retransmitted to nobody | A sign-in that has sent IKE_AUTH stays for 165 s, unless it is refused | `EapRoundsOutlastTheLifetimeOfAHalfOpenSa` |
| The scheduler executes a sign-in only if it has every response since IKE_SA_INIT, and keeps 16,384 commits. A slow sign-in in a wave, such as a push approval, got no answer. Found by reading | The request names the last revision before its claim, because no holder sends it earlier | `RequestOfASlowSignInNamesTheRevisionBeforeItsClaim` |
| The requests that replace an unusable first child start when the session is stored, and the laptop ignores them until it has the IKE_AUTH response. If that was late, their backoff had reached 16 s | A repeated IKE_AUTH request restarts the backoff, at most as often as a request has transmissions | `RequestThatOvertookTheResponseRestartsABoundedNumberOfTimes` |
| IKE_AUTH filled the queue of all IKE messages, so established tunnels' rekeys and liveness checks were dropped too | A queue of its own, `ike_auth` | `FloodOfSignInsDropsNoRekeyAndThrottlesNewHandshakes` |
| A controller sent each pending sign-in 8 times in 5 s, and started again at each of the laptop's retransmissions | The interval grows by 2 ms for each pending request, up to the old limit of 1 s | `RepeatsEachOfManyPendingSignInsAboutOnceASecond` |
| Sign-ins filled the scheduler's queue of changes | A queue of their own, `sign_in` | `FloodOfSignInsDropsNoChange` |

A first version restarted only a rekey's backoff, and its test failed: a first record without a lineage counts as recovered, so a liveness check precedes the rekey.

## Open: a takeover replaces the first child SA of each pending sign-in

A sign-in names the one scheduler that may select the lineage of its first child. Its successor cannot know whether that choice was stored and then lost in a rollback, so it selects none.
A starved scheduler is replaced without any injected fault, which explains the renegotiations. With the scheduler paused for 8 s during 4,000 sign-ins, 1,566 children were replaced before the fixes and 2,166 after them.
The last lost packet followed the pause by 5.5 and 7.1 s. Both runs shared a machine with a load average above 100.

| Option, none of them built | Why not |
|---|---|
| Trust the absence of a stored response | After a rollback that is not yet detected, two lineages would start one key at zero, against P1 |
| Name the scheduler only for a window of requests, and queue the others | It bounds the number, and the repeats. But sign-ins that wait 3 s for a probe would fill the window, and limit reconnections. The scheduler would have to report them |
| Answer IKE_AUTH without a child | A laptop need not accept a child that the gateway creates |

`KnownIssueSignInDuringASchedulerTakeoverGetsAnUnusableChild` is expected to fail.

## Open: a handshake whose IKE_AUTH is dropped for 30 s

A full `ike_auth` queue drops messages, and the half-open SA expires if no transmission of the first request passes. The device then starts again only after its last retransmission.
A lifetime of 165 s for every entry would let a flood of a fifth of the rate fill the table, and keep a carrier-grade NAT at its limit. It was not tried. The second run above had no such handshake.

`KnownIssueHandshakeEndsIfEachIkeAuthOfThirtySecondsIsDropped` is expected to fail.
