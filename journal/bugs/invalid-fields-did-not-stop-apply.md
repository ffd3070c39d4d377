# Four kinds of invalid field did not stop `apply`

**Found by** an independent model tester of the API and the command, in release 0.3.0.

**Symptom.** A file with a `peak_rate` below the commitment, a refused `peer_address`, an `extra_rate` without its end, or a tenant's packet rate without a rate
had its other changes applied.

**Cause.** The command's first pass (`fields_only`) ran only the parsers. Rules that relate two fields ran only in the scheduler.

**Fix.** That pass calls `check_request_fields`, which runs the scheduler's own rules on the record that each change would give. These are all
the scheduler's refusals with status 400 that a declaration can cause. A full dry run as the first pass was rejected: it uses one connection, and loads every record.

An independent model tester of the operator's tools then found that a user's absent network did not stop it either. The pass looked only at a new tunnel's `network`.
It now also covers a user's `networks`, an endpoint's name, and updates.

**Tests.** `DryRunTest.FieldCheckRefusesWhatTheSchedulerFindsInvalid`, and `test_invalid_file_changes_nothing`.
