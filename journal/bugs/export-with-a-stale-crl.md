# One stale CRL made an export inapplicable

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** After one tenant's CRL had passed its `nextUpdate`, the export of the cluster could not be applied to an empty one. Removing the list from the file
would have dropped its revocations. An independent model tester of the operator's tools found the same with the stored list of an authority that has left `ca_certificates`.

**Cause.** A list was exempt from the checks of an upload only if the tenant already had it, which a new tenant never does.

**Fix.** When `apply` creates a tenant, which needs an operator, its lists count as stored ones. `POST` and every update check them as before.

**Cost.** Such a creation no longer notices the CRL of a wrong authority, because an export can have one that looks the same.

**Test.** `test_export_restores_lists_that_an_upload_would_refuse`.
