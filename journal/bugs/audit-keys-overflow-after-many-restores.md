# The audit log loses its order after many restores of diverged backups

**Found by** an independent model tester of [the fix for duplicated entries](restores-duplicated-audit-entries.md). The code before that fix has it too.

**How it shows.** Two diverged backups were restored in turn. From the 29th restore, the newest entry was no longer listed first. No entry was lost or duplicated in 45 restores.
Whether a tenant then sees its predecessor's entries was not tested.

**Cause.** `plan_audit_log` moves later records by adding the highest key to theirs. That doubles the highest key, which has 32 bits.

**Open.** No fix has been attempted. Consecutive keys for the moved records should remove the cause, provided that an interrupted restore still repeats to the same order.

**Test.** `RestorePlanTest.KnownIssueKeepsTheAuditOrderAfterManyDivergedRestores` is an expected failure.
