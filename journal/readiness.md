# What "ready" means

## Problem

`is_ready` looked only at members that had a record, and a failed member's record is deleted within a second. A cluster that had lost a
front end, a controller or every fallback node was therefore ready.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require two front ends in each group | A cluster with one is never ready, and one that falls from three to two still is. |
| Record each eviction | A scheduler that dies just after an eviction records nothing. |
| Count a front end that stops on SIGTERM as removed on purpose | A machine that shuts down and never returns sends the same signal. |
| Store each name that has joined, until it is drained or an operator forgets it | Chosen. It is level-triggered, and costs one command when a front end is removed. |

Controllers need no record, because their role files list them. `cluster up` can start fewer members than the last time, so it waits for
`is_operational`, which has the earlier meaning, and compares the members with what it started.

A lost node leaves the cluster ready, because the others still have their reserve. `cluster wait` waits for it anyway: as the gate between restarts, it let a script stop one node after another while none returned.

Store members have no record either, and requests succeed without a minority of them. Each controller therefore polls the status of every
member in its role file twice a second. etcd's member list would not do, because it still lists a member that is down. A full store was
also ready, although it refuses every change.
