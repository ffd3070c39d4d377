# A leaked key's session survived the documented procedure

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

The tenant changed the `psk`, set `reauth_lifetime` to 10 s and removed it 11 s later. A device that left a liveness check unanswered meanwhile
still carried traffic with the old key 35 s later.

## Cause

The period began only when the gateway could send its notice, which waits for the pending request. Removing the lifetime then cancelled it.
A takeover within the 10 s, a peer whose requests displaced each timeout, and a longer period that was already running had the same effect.

## Fix

Every step of the session advances the period, whether or not the notice can be sent. An IKE SA keeps the shortest lifetime that has applied since its
handshake, so no later change extends it. When a lifetime is raised or removed, the scheduler stores the former value and a count of such changes in the
tunnel. A shard that had no controller meanwhile applies that value to the IKE SAs from before the change.

Cost: after a `reauth_lifetime` is removed, each connected device still authenticates once more.

## Tests

Five tests of `PolicyEnforcementTest`, from `AuthenticationExpiresWhileARequestIsUnanswered` on, and `StoresARemovedReauthLifetime`.
