# `credentials renew-certificates` did not postpone the expiry

**Found by** an independent model tester of the operator's tools, with credentials that had been generated almost ten years in the past.

**How it showed.** The renewal succeeded. On the original date, every new TLS connection of the API, the store and the nodes failed.

**Cause.** Authorities and certificates are created together, each for ten years. The command issued only new certificates, which verify no longer than their authority.

**Fix.** It also signs each newest authority again, with its subject and key. Processes with either copy accept the certificates of both, so they still restart one at a time. API clients need the new `api-ca.pem` before the old one expires.

**What failed.** The first fix also signed an operator's own intermediate authority with that authority's key, so nothing verified any more. A model tester of the fix found that. Only generated authorities are now extended. The test of that showed that the command aborted for an authority without a subject key identifier; its certificates now omit that reference.

Another tester found that an operator's file with the root last gave certificates that named the root but were signed with the intermediate's key. A key that is not the last certificate's is now refused.

**Tests.** `test_renewed_certificates_outlast_the_former_expiry`, `test_renewal_refuses_a_key_that_is_not_of_the_last_authority` and `test_renewal_keeps_an_authority_of_the_operator`.
