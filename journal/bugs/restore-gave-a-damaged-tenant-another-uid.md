# A restore gave a damaged tenant another uid

**Found by** an independent test.

**How it showed.** After the restore of a tenant whose record was damaged, its connection log was empty.

**Cause.** The substitute of a damaged record has a new uid, and a restore never changed that field. Logs and usage name their tenant by uid.

**Fix.** The update of a damaged tenant includes the backup's uid. The tenant's other resources have already proved that it is the same one.

**What remains.** A repair without a backup still stores the new uid. A connection log has the old one, but may be that of an earlier tenant of the same name, so it proves nothing.

**Test.** `LiveRestoreTest.DamagedTenantGetsItsUidBack`.
