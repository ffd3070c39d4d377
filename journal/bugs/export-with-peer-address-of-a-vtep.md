# One tunnel's `peer_address` stopped the `apply` of a whole export

**Found by** an independent model tester of the operator's tools.

**How it showed.** Another tenant made that address a VTEP. In an empty cluster, the export changed nothing: "is also a VTEP in the file".

**Cause.** The command took every such pair for an invalid field.

**Fix.** Between two tenants it is a conflict, which fails only that tunnel, also in a repeat that finds the VTEP stored. Within one tenant it remains a mistake in the file. Refusing the VTEP instead would let any tenant
block the address of another's.

**Test.** `test_vtep_of_another_tenant_fails_only_the_tunnel`.
