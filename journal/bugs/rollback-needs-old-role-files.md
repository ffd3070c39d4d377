# Front ends did not start after the documented rollback

**Found by** an independent model tester of this release's fixes.

**How it showed.** With `addressing: bgp`, a front end of 0.3.0 exited with `peer_routers: unknown field`.

**Cause.** `cluster generate` writes three fields that 0.3.0 refuses: `peer_routers`, `tenant_routers` and `pool.failure_domain_size`. The steps of a rollback kept those files.

**Fix.** The [steps](../../docs/operations.md#roll-back) generate and distribute the files with the old release before any restart. That keeps every credential.

**Test.** `test_previous_release_starts_after_it_has_generated_the_files_again`, which is an acceptance test because it needs the previous release.
