# Revocations of a removed authority were dropped

**Found by** an independent model tester of devices.

**Symptom.** After an intermediate left `ca_certificates`, an upload of only the root's CRL was accepted. A device that the
intermediate had revoked connected again, because it sends the intermediate itself.

**Cause.** `check_revocation_update` ignored each stored list whose signer was not in the bundle.

**Fix.** Every stored list counts. A CRL does not name its signer's issuer, so the gateway cannot tell whether a removed authority
is still reachable from the bundle. An exception for a self-signed root was rejected, because it may be cross-signed or be added again.
To drop a retired authority's list, remove all lists and upload the others. That upload ends any session that began in between.

**Test.** `test_revocation_outlasts_the_removal_of_its_authority`. It replaces a case that expected the drop.
