# An IKE rekey that changed the PRF broke the IKE SA with strongSwan

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

After a change of `ike_hashes`, or with two hashes in another order on each side, a rekey succeeded and no later IKE message decrypted.
Traffic stopped until the device's own timeout.

## Cause

RFC 7296, section 2.18, derives SKEYSEED with the old PRF and expands it with the new one. strongSwan 5.9.8 uses the old PRF for both, as the test of the fix confirms.

## Fix

After such a rekey the gateway keeps both results, and the first message of the peer that decrypts selects one. Until then its own requests alternate between them,
so the first one to strongSwan takes one retransmission, which is 1 s, and strongSwan logs one failed integrity check.
The tester's script counts that log line as a failure, although the IKE SA survives and no packet is lost.

Keeping the PRF in each rekey was rejected, since a tenant could then not withdraw a hash. Demanding a new handshake would drop the SAs of peers that follow the RFC.

## Tests

`test_ike_rekey_that_changes_the_prf_keeps_the_ike_sa` in `tests/test_strongswan.py`.
