# A device was not asked to reauthenticate if its `peer_address` did not answer

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

With a stale `peer_address` and a device that initiates, the IKE SA expired at each `reauth_lifetime`, and packets were lost until the device reconnected.

## Cause

A gateway that initiates relied on its own handshake, and sent no AUTH_LIFETIME.

## Fix

It sends the notice if its own handshake has not replaced the IKE SA after half of the period. Sending it at once would make both ends reauthenticate.

## Tests

`PolicyEnforcementTest.InitiatorWithoutAHandshakeOfItsOwnAsksThePeer`.
