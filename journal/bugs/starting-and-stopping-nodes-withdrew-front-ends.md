# Nodes that started or stopped made every front end fail its health check

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

## How it showed

When the pool doubled, or half of it was drained and stopped, every front end failed `most_nodes`, so BGP or a load balancer withdrew them all.

## Cause

The check counted every node of the steering table. A joining node is in the table before it answers, and a stopped one until its eviction.

## Fix

The table marks joining and draining nodes. Such a node without tunnels counts only while it answers. Ignoring every silent node without tunnels was rejected:
a front end in the minority of a partition would pass the check with a stale table.

## Tests

`ForwarderTest.ExpectsNoAnswerFromAJoiningOrDrainingNodeWithoutTunnels`.

## Nodes that had just become active

**Found by** a model that compared `is_ready` with lost packets, after that fix.

**How it showed.** Two of four nodes rejoined together. 30 ms after `is_ready`, a front end closed its edge for 80 ms, and 24 packets were lost. Six of eight repetitions lost packets, and none of eight with the fix.

**Cause.** A node answers probes only once it is active, so the table can say so up to one probe interval before the first answer. In between, half of the expected nodes were missing.

**Fix.** A node without tunnels that has never answered counts only after `first_response_timeout`.

**Test.** `ForwarderTest.ExpectsAnAnswerFromANewActiveNodeOnlyAfterItsFirstResponseTimeout`.
