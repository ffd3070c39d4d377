# A stopped local cluster could not repeat an interrupted restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a killed `store restore` and `cluster down`, `cluster up` failed without naming the restore, and `store restore` found no store. A damaged cluster record had the same effect.

**Cause.** Controllers start only once a restore has replaced that record. A failed `cluster up` stopped every process that it had started, including the store members that the restore needs.

**Fix.** After a failure, `cluster up` reads the cluster record. If only a restore can help, it leaves the store members running and says so. It still waits its minute first, because a restore may be running.

**Test.** `test_stopped_cluster_that_needs_a_restore_starts_its_store`, for both kinds of record.
