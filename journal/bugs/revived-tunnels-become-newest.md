# Revived tunnels become the newest of their peer_id

**Found by** an independent model tester of the fixes to restores.

**How it showed.** The 10 oldest of 50 tunnels with one `peer_id` were deleted, and restored with `--revive tunnels`. All 10 devices got
AUTHENTICATION_FAILED, because only the 32 oldest tunnels are tried.

**Cause.** `WritePlanner::put_tunnels` orders only the keys that it creates. The others keep their earlier `create_revision`.

**Fix.** The restore deletes each tunnel that follows a revived one of its tenant and `peer_id`, and creates it again. A plain deletion would lose its current key
if the restore is interrupted, so the same transaction puts its record under `staged_tunnels/`, where the repeat finds it. An age in the record would have
needed a change of the controllers, which release 0.3.0 lacks.

A backup of 0.3.0 is sorted by key and has no ages. So a group whose order in the store contradicts the backup's is not created again.

**Cost.** Two more writes for each such tunnel. An interrupted restore must be repeated with this release.

**Test.** `RestorePlanTest.KeepsTheAgeOfARevivedTunnel` and `KeepsTheAgesThatABackupSortedByKeyContradicts`.
