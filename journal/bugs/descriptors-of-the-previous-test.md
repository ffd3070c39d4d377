# A listener test counted the previous test's connections

**Found by** a model developer, in one run on a busy host.

**Symptom.** `test_unfinished_requests_do_not_block_health_checks` counted 875 descriptors in the controller, against a limit of 700.

**Probable cause.** The module's tests share one controller. The previous test closes 300 connections that each hold 2 MiB of unread body, and
the controller sees each close only after it has read that body. Those 300, the listener's 512 and the controller's own descriptors give about
875. The failure was not reproduced.

**Fix.** The fixture `flood` waits until the controller has under 150 descriptors. The limits are unchanged, and the wait also fails on a leak.
