# At the quota, a sign-in could not replace a session of another network

**Found by** an independent model tester of devices.

**Symptom.** With `max_tunnels` 1 and `max_sessions` 1, a user who was connected to one network was refused in the other, although the
sign-in would have ended the first session. A full pool of nodes refused it too.

**Cause.** `open_session` considered only the sessions of the same network as replaceable. That is right for addresses, but quotas and
capacity span networks.

**Fix.** Any session of the user can yield for quota or capacity. The trial admission before its end uses the new session's network,
so a sign-in that this network's front-end group refuses ends no session.

**Tests.** `RemoteAccessTest.SessionReplacesOneOfAnotherNetworkAtTheQuota`, `SessionReplacesOneOfAnotherNetworkInAFullPoolOfNodes` and
`SignInThatAnotherFrontendGroupRefusesEndsNoSession`.
