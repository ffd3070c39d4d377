# `credentials renew-certificates` did not postpone the expiry

**Found by** an independent model tester of the operator's tools, with credentials that had been generated almost ten years in the past.

**How it showed.** The renewal succeeded. On the original date, every new TLS connection of the API, the store and the nodes failed.

**Cause.** Authorities and certificates are created together, each for ten years. The command issued only new certificates, which verify no longer than their authority.

**Fix.** It also signs each newest authority again, with its subject and key. Processes with either copy accept the certificates of both, so they still restart one at a time. API clients need the new `api-ca.pem` before the old one expires.

**Test.** `test_renewed_certificates_outlast_the_former_expiry`.
