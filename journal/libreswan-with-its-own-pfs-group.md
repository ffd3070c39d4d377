# An added prefix ends the IKE SA of a Libreswan with its own PFS group

**Found by** an independent model tester of offices, also in release 0.3.0.

**Symptom.** A Libreswan 4.10 had `esp=aes_gcm256-null;dh20`, and its IKE SA had X25519. An added route took the tunnel down for the 96 s that were observed. With `peer_address`, it caused 31 handshakes in 66 s.

**Cause.** IKE_AUTH does not show a device's PFS group, so the gateway's first request has a key share of the IKE SA's group. Libreswan answers that with INVALID_SYNTAX instead of INVALID_KE_PAYLOAD, which ends the IKE SA (RFC 7296, section 2.21.3).
The generated file has one group for both, and is not affected.

**Open.** No fix was built. Trying the other groups in turn would end up to six more IKE SAs. The one to try: offer only the key share's group in the proposals, so that Libreswan answers NO_PROPOSAL_CHOSEN, and then try the next.

**Test.** `test_added_prefix_keeps_a_libreswan_with_its_own_pfs_group`, which `make acceptance` expects to fail.
