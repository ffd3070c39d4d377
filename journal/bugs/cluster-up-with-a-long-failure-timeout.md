# `cluster up` gave up on a cluster with a long `failure_timeout`

**Found by** an independent model tester of the fixes of remote access.

**How it showed.** `cluster up --failure-timeout 45s` failed after a minute with "front end 'frontend-1' takes no traffic". Release 0.3.0 took 55 s.

**Cause.** Each step of a start waits for a heartbeat or a probe, whose intervals follow `failure_timeout`, but the command's limit was fixed.

**Fix.** It waits for ten failure timeouts, and at least a minute.

**Test.** `test_cluster_starts_with_a_long_failure_timeout`, which takes over a minute and so runs in `make acceptance`.
