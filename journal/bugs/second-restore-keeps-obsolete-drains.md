# The drains of an earlier backup outlast the restore of a later one

**Found by** an independent model tester of the fixes to restores.

**How it showed.** An empty store got an earlier backup and then a later one. The node that only the earlier had drained stayed drained, and the one
under maintenance was active.

**Cause.** Since [restores keep the store's drains](restore-reverted-drains.md), they take the backup's only if `has_started_empty`, which is false at
the second restore.

**Fix.** A store whose audit log never had the backup's last entry also takes the backup's drains and members. It keeps the state of each node that its own
later entries drain or undrain, or that its autoscaler manages.

**Test.** `RestorePlanTest.RestoresTheDrainsOfALaterBackup`.
