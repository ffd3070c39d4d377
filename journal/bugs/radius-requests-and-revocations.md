# Three faults of RADIUS: a realm passed a revocation, a Disconnect had no effect, and Stops were lost

**Found by** an independent test with FreeRADIUS and strongSwan.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The revoked user `alice` signed in as `alice@example.com`, because the server strips its realm | The revocation compared whole names, while local sign-ins also try the name without its realm | One lookup serves the sign-in and the ending of sessions: a revocation of the whole name or of the name without its realm blocks it | `RevokedUserBlocksTheRadiusUserWithAnyRealm` |
| A Disconnect-Request was acknowledged, and the session went on | Within 30 s it equalled an earlier one, and the cache of responses ignored the source port | The source is part of the key, as in RFC 5176, section 2.3 | `EqualDisconnectFromAnotherPortIsANewRequest` |
| After a controller's restart while the server was down, 4 of 9 sessions never got a Stop | Only the shard's holder sent a request. The restarted controller got its shards back without the requests, and the others dropped their copies after a minute | Once the holder has changed, every controller that has the request sends it, for the whole 5 minutes | `UnansweredStopOutlivesALateRestartOfItsSender` |

A reply can reach a controller before it has seen the session's change. Its copy of the request would then wait for 5 minutes, and a change of holder would send a Start after the Stop. So such replies are kept for a while, and end the copy.

**Cost.** After a change of holder, a server that was down can get one request from each controller.
