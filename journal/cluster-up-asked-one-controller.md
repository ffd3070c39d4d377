# `cluster up` returned before every controller had heard of every node

**Found by** CI: `test_up_starts_every_role_and_down_leaves_no_process` saw a node as `unresponsive` just after `cluster up`, in one run.

**Cause**, from the logs and the code. Each controller shows a member as live only once that member has reported to it. `cluster up` kept asking the first controller that had answered, while the next command starts with controller-1.

**Fix.** It requires every controller to report the expected members.

**Test.** That test, which shows the race only rarely. No test forces it.
