# A front end kept a target that no placement named

**Found by** an independent test of partitions, and by reading for the second case.

**How it showed.** After a partition, one front end steered up to 16% of the tunnels to the wrong node, with no end. They showed `up`.

**Cause.** Two controllers had started one epoch on different workers, and the front end ignored an update of its own epoch. Letting the activated placement win ends that case, but not the kind.
A controller can steer a front end to any epoch and fail before another hears of it. Unless a live node ran that tenure, nothing compared the front end's table with the placements.

**Fix.** Each front end reports a digest of its targets. If the publisher's differs in the same way for 2 s, it sends every tunnel again. The front end takes each active target that is not below its own, and reports the others to their shards, which adopt them or start a later epoch.
`models/steering.pml` shows that this converges from any target, and each of its three mutants does not.

**Rejected.** Epochs that contain their author would make equal epochs impossible. A standby starts its epoch without any controller, so it would need the worker's whole ID, and the second case would remain.
Placements already have a total order, by epoch, activation, version and content.

**Cost.** 16 bytes for each tunnel in each controller. An acquire that is stuck for over 2 s makes the publisher repeat its table, at intervals that double up to a minute.

**Tests.** `SteeringConvergenceTest`, and the mutants `target_digest_ignored` and `equal_epoch_ignored`. Every simulator run now ends by comparing each front end's digest with the store.
