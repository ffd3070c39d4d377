# A laptop's reauthentication lost packets, or its session

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A make-before-break reauthentication lost 11 to 25 packets each way. After the loss of a node in a full pool, the gateway deleted the working session and refused its replacement.

## Cause

Each sign-in created a tunnel. It had to delete the old one first to get the address, and then passed admission like any new tunnel.

## Fix

A sign-in joins its user's session if it requests that session's address, and comes from the address and port of that session's IKE SA. The session keeps its name,
reservation and settings. Two laptops cannot share a session that way, because they do not share a port. A connected session has no pending deletion by the reaper.

A laptop that deletes its IKE SA first still gets a new session: see [the open case](refused-sign-in-ended-a-session.md).

## Tests

`RemoteSignInTest.ReauthenticationJoinsTheSessionOnlyFromItsDevice`. `test_reauthentication_keeps_address` required a new name for both kinds of
reauthentication, and now requires the same name for make-before-break.
