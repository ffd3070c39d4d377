# A laptop's reauthentication changed its address during the upgrade

**Found by** an independent model tester of the fixes to IKE sessions, before their release.

## How it showed

With a new scheduler and controllers of release 0.3.0, a reauthentication got a new address.

## Cause

The scheduler took every request for a connected session's address as that of another laptop, but an old controller joins no session.

## Fix

The controller states in its request that the client is another device. Without that statement, the holder is replaced.

## Tests

`RemoteAccessTest.DeviceOfAConnectedSessionReplacesItAndKeepsItsAddress`.
