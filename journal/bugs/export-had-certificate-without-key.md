# An export without secrets could not create a tenant with a gateway certificate

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** `apply` refused the whole file with "gateway_key: is required with gateway_certificate".

**Cause.** The export had the certificate, and omitted its key as a secret.

**Fix.** `ipsecgw export` omits both and prints a warning. Letting `apply` skip the certificate would hide the same mistake in a file that a user wrote.
The API's `/v1/export/tenants` is unchanged.

**Test.** `test_export_without_secrets_creates_a_tenant_without_its_gateway_certificate`.
