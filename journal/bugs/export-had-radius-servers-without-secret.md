# An export with a RADIUS endpoint could not be applied

**Found by** an independent test of the operator's tools.

**How it showed.** `export` without `--secrets` printed no warning. Where the endpoint was absent, `apply` of that file created nothing: "radius_secret: is required with radius_servers".

**Cause.** The export omitted the secret, and kept the field that requires it. It is the kind of the [certificate without its key](export-had-certificate-without-key.md).

**Fix.** Such an export omits `radius_servers` too, with a warning. An existing endpoint keeps its servers, because an omitted field keeps its value.

**Cost.** Only `--secrets` exports the servers.

**Tests.** `test_export_without_secrets_creates_an_endpoint_without_radius`.
