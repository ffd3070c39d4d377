# A laptop's reauthentication kept withdrawn settings

**Found by** an independent model tester of the fixes to IKE sessions, before their release.

## How it showed

After a change of the endpoint, a laptop that reauthenticated kept a removed cipher, an address of a removed pool, and its old peak rate.

## Cause

Its sign-in [joined the session](laptop-reauthentication-lost-packets.md), whose record is a copy of the endpoint's earlier settings.

## Fix

A sign-in joins a session that is newer than the endpoint's record, or that has its settings and addresses of its pools.
Comparing only the revisions made every update cost a gap, even one that changed nothing, as an independent model tester of that fix showed.

Otherwise the sign-in's request names the session, and the scheduler gives it the new settings through admission, before the new IKE SA joins it.
Replacing such a session had cost a gap of 0.16 to 0.43 s in that tester's runs. It is now [replaced](refused-sign-in-ended-a-session.md) only if it must give up an address,
or if the scheduler runs release 0.3.0.

## Tests

`RemoteSignInTest.ReauthenticationJoinsTheSessionOnlyFromItsDevice`, `ReauthenticationJoinsASessionThatAnUpdateLeavesCurrent`,
`ReauthenticationWithNewSettingsJoinsTheSessionAfterItsRenewal`, and `RemoteAccessTest.RenewalChangesALiveSessionOnlyIfItsNewRateFits`.
