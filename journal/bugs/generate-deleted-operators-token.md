# `cluster generate` deleted an operator's `api-token`

**Found by** an independent model tester, as a lead that a model developer reproduced on the real programs.

**How it showed.** The operator had put a token for the command in a node's `credentials/`. The next run deleted it without a message.

**Cause.** It [removes the credentials](generate-kept-secrets-without-role-file.md) of every role that a machine lacks, by name.

**Fix.** An `api-token` stays unless the controller's role file or another of its credentials shows that the machine had that role.

**Test.** `test_operators_own_file_with_the_name_of_a_credential_stays`.
