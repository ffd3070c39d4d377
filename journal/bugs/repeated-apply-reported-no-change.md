# `apply` reported its own changes as unchanged

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a controller killed during the creation of 400 tunnels, the command reported 256 created and 144 unchanged. It would also have omitted its warning of a new random key.

**Cause.** The client repeated a batch on another controller, which found the records equal to the file.

**Fix.** That controller looks up each resource's stored outcome first, and marks an applied one with `was_applied`. The outcome does not say what was changed,
so the command reports what its first pass had planned.

**Test.** `ConcurrentRequestsTest.RepeatOfAnApplyMarksWhatTheFirstAttemptChanged`.
