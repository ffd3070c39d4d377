# A revocation above a session's trust anchor had no effect

**Found by** an independent model tester of devices.

**Symptom.** With root, middle and issuing authorities, devices connected while `ca_certificates` had only the issuing one. The tenant
then added the other two, and the root's CRL that revokes the middle one. The sessions continued, also after an IKE rekey.

**Cause.** A session stores the IDs of its path as the handshake built it, and that ended at the issuing authority. New handshakes had
the same gap if the bundle had no self-signed root, because OpenSSL ends a partial path at the first trusted certificate.

**Fix.** Each upload of `ca_certificates` or `revocation_lists` computes `CaBundle.key_hashes` again, without the authorities that are
revoked or below a revoked one. The existing check of sessions needs one of its path's keys there, and a handshake now applies that
check too. An issuer whose key has a second, valid certificate in the bundle keeps its subordinates. The first version also counted
an expired one, as an independent model tester of the fix showed; its expiry is now compared with the time of the upload.

| Option | Why not |
|---|---|
| Extend each stored path when it is checked | A takeover would parse every tenant's bundle on the event loop |
| Add the subordinates' IDs to `revoked_ids` | It changes `revoked_certificate_count`, and misses an authority that was renewed with its key |

**Cost.** A change of `ca_certificates` now depends on the stored lists, so it gets 409 if the tenant changes at the same time. A record
of 0.3.0 gets the new hashes at its next upload. If a controller of 0.3.0 removes a revocation, the authorities below it stay untrusted
until the next upload of `ca_certificates`.

**Left as it is, and now in the manual.** If the bundle lacks the revoked middle authority, nothing links the CRL's serial number to the
issuing one, which stays a trust anchor. Replacing an issuing authority with its root ends its sessions: the stored path cannot show
that the root is above it, and keeping the key would hide a later revocation of the authorities in between.

**Tests.** `test_revocation_above_the_trust_anchor_ends_the_session_and_refuses_the_next`, `RevokedAuthorityTest`, and
`CertificateAuthTest.ExpiredCertificateKeepsNoSubordinateOfARevokedAuthority`.
