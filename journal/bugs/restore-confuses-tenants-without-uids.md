# A restore takes two tenants without uids for the same

**Found by** the model developer of [the fix that separates tenants in a restore](restore-mixed-tenants.md), by reading.

**How it shows.** A tenant is deleted after a backup and created again, both before 0.4.0, and 100,000 audit entries displace the deletion.
A restore then gives the first tenant's resources to the second.

**Cause.** Neither record has a uid, so the audit log is the only evidence of the deletion.

**Fix.** An operator's entry outlives all older ones, so the log can hide a deletion only if it begins after the backup's ends. Then a tenant without a uid
counts as another one if its `create_revision` exceeds the backup's revision, unless both sides have one of its tunnels, endpoints or tokens.

The first version lacked the comparison of revisions. An independent model tester showed that one unchanged tenant of 0.3.0 with only a network then refused the whole restore.

**Open.** `store repair --lost` and a restore into an empty store reset the revisions, and then no evidence remains.
No fix is possible then. A tenant that replaced its settings and deleted its resources leaves the same records as one that was deleted and created again with those settings.
The first must be restored as the same tenant, and treating both as different is the first version, which failed.

**Test.** `RestorePlanTest.DistinguishesTenantsWithoutUidsOrAnAuditedDeletion`. `KnownIssueDistinguishesTenantsWithoutUidsAfterARepair` is an expected failure.
