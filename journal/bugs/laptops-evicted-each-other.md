# One laptop too many made a user's laptops evict each other

**Found by** an independent model tester of devices, in release 0.3.0.

**Symptom.** Five laptops of one user, with `max_sessions` 4, signed in about twice a second without end.

**Cause.** The profile had the office's `close_action = start`. Each evicted laptop signed in again, and so evicted the next.

**Fix.** A laptop's profile has `close_action = none`, so `session delete` also lasts. It still reconnects if the gateway stops answering. The gateway cannot tell such a
sign-in from a user's own, so a profile of release 0.3.0 must be generated again. The tests had overridden this setting, and no longer do.

**Test.** `test_laptop_does_not_reopen_a_session_that_the_gateway_ended`.

## The same setting in an office

An independent model tester of clients found that an office with `peer_address` and `reauth_lifetime` had twice the handshakes, and stayed at three IKE SAs, without loss.
The gateway replaced each IKE SA itself, and the device opened another for each that was deleted. The file of a tunnel with `peer_address` now has `close_action = none` too,
which `test_device_leaves_reconnection_to_an_initiating_gateway` checks.
