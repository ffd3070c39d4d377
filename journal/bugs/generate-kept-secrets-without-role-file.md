# `cluster generate` kept a former role's secrets if its role file was gone

**Found by** an independent model tester of the API's fixes.

**How it showed.** The operator deleted the role files of a former store member and controller. The node's directory kept the master key, the API token and four private keys.

**Cause.** The command took the role file as the only sign of a former role.

**Fix.** It removes the credentials of every role that a machine lacks, except those that another role needs. A drop-in or `bird.conf` is still removed only
with its role file, because it may otherwise be the operator's own.

**Test.** `test_secrets_of_a_former_role_are_removed_without_its_role_file`.
