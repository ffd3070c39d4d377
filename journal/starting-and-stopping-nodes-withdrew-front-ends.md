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
