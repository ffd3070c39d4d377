# A repair forgets idempotency keys

**Found by** an independent model tester of the operator's tools.

**How it showed.** A repeated POST created a deleted token again, with its original secret.

**Cause.** A new generation deletes `scheduler_commits`.

**Fix.** That table no longer belongs to a generation. Each outcome is in the transaction of its effect, so a repair keeps both or neither.
A backup has the table too.

**Cost.** Up to 16,384 small records in a backup.

**Test.** `test_repair_keeps[idempotency_key]`.
