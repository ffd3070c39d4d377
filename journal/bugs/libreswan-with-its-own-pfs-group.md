# An added prefix ended the IKE SA of a Libreswan with its own PFS group

**Found by** an independent model tester of offices, also in release 0.3.0.

**Symptom.** A Libreswan 4.10 had `esp=aes_gcm256-null;dh20`, and its IKE SA had X25519. An added route took the tunnel down for the 96 s that were observed. With `peer_address`, it caused 31 handshakes in 66 s.

**Cause.** IKE_AUTH does not show a device's PFS group, so the gateway's first request had a key share of the IKE SA's group and offered every group. Libreswan selects its own, and answers with INVALID_SYNTAX instead of INVALID_KE_PAYLOAD, which ends the IKE SA (RFC 7296, section 2.21.3).
The generated file has one group for both, and is not affected.

**Fix.** A request for a further child offers only the group of its key share, and no PFS if the tunnel allows that. After NO_PROPOSAL_CHOSEN it is repeated with the next of `esp_groups`, until each was tried.
Later requests start with a group that a child already has. Rekeys are unchanged, since Libreswan 4.10 uses the child's or the IKE SA's group there.

Trying the other groups only after INVALID_SYNTAX would have ended up to six more IKE SAs.

**Cost.** Up to eight exchanges instead of two for the first such child, and for each attempt with a device that accepts no proposal. A device that allows both another group and no PFS creates that child without PFS, if the tunnel allows that too.

**Result.** With `dh20`, the added route answered after 2 s, and after 3 s with `peer_address`. The old one lost none of 60 pings.

**Tests.** `PolicyEnforcementTest.RequestForAnAddedPrefixOffersOnlyTheGroupOfItsKeyShare`, and `test_added_prefix_keeps_a_libreswan_with_its_own_pfs_group` in `make acceptance`.
