# A refused sign-in ended the user's oldest session

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A user at `max_sessions` signed in to a second network whose pool was full. The sign-in was refused, and the working session was deleted.

## Cause

The oldest session was ended before the address and the capacity were checked.

## Fix

The new session is created first. Only if something is short, or the laptop asks for its own session's address, does a session of the same endpoint end beforehand.

A first version assumed that this session frees exactly what the new one needs. That is wrong if the endpoint's rate was raised or its pools were replaced meanwhile, or if the pool is beyond its capacity after a failure,
as an independent model tester of the fix showed. So the address, the quotas and admission are now checked as if the old session were absent, and it ends only if all pass.

| Alternative | Why not |
|---|---|
| Never end a session first | A user whose crashed laptop holds the last of a quota could not sign in for seven minutes |
| Keep the reservation until the address is released | Repairs, drains and a new scheduler know only reservations that have a stored tunnel |

A new session that needs the old one's address must wait until every node has wiped the old keys. It first waited in the scheduler, and held nothing, so another request could take the address, or the last of the quota or capacity.
Now the scheduler stores the successor at once, with the same lease, and the sign-in waits instead: it gives the session no keys until the mirror has no other session of that user with one of its addresses.
The reservation so has a stored tunnel, and outlasts a takeover. An address of another user's ended session is still awaited in the scheduler, since that sign-in has given up nothing.

If the successor itself is ended meanwhile, the sign-in is refused. At first it got no answer, as an independent model tester of the fix showed (`SignInIsRefusedIfItsSessionEndsWhileItAwaitsItsPredecessor`).

A controller of release 0.3.0 does not wait, so during an upgrade two sessions of one user can have an address until the nodes have wiped the older one's keys.
A laptop that deletes its IKE SA has signed out. If its session is removed before its next handshake, it competes like any other sign-in.

## Tests

In `RemoteAccessTest`: `SignInWithoutAPoolOfItsFamilyEndsNoSession`, `SignInThatARaisedRateRefusesEndsNoSession`, `SignInThatALostNodeRefusesEndsNoSession`,
`SignInEndsNoSessionWhoseAddressIsOutsideTheFullPool`, `SignInKeepsItsQuotaWhileItWaitsForItsAddress`, `SuccessorKeepsTheAddressOfItsPredecessorsAcrossTakeovers`. Also `RemoteSignInTest.SessionGetsNoKeysUntilItsPredecessorIsRemoved`.
