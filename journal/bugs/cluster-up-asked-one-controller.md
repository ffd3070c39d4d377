# `cluster up` returned before every controller had heard of every node

**Found by** CI: `test_up_starts_every_role_and_down_leaves_no_process` saw a node as `unresponsive` just after `cluster up`, in one run.

**Cause**, from the logs and the code. Each controller shows a member as live only once that member has reported to it. `cluster up` kept asking the first controller that had answered, while the next command starts with controller-1.

**Fix.** It requires every controller to report the expected members.

**Test.** `test_up_waits_until_every_controller_has_heard_of_each_node` keeps a restarted node from connecting to one controller, which then hears of it only through
a relayed path. Without the fix it failed in 5 of 6 runs.
