# A laptop that reconnected ended its user's other session

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

With `max_sessions` laptops connected, one disconnected and connected again at once. The other laptop's session ended.

## Cause

The disconnected session counts for another 1 to 2 s, and the oldest one was ended.

## Fix

Sessions without an IKE SA yield first.

## Tests

`RemoteAccessTest.DisconnectedSessionYieldsBeforeTheOldest`.
