# A new scheduler left a cut-off node without witnesses

**Found by** an independent model tester of the core, in release 0.3.0.

## How it showed

In about one of ten takeovers while a node's data link was cut, the node never failed over, and its later death cost renegotiations.

## Cause

The node reported all of its witnesses as silent. If its status was the first that the new scheduler heard, no candidate was responsive yet,
so the planner proposed an empty set, which is ready at once. An owner without witnesses cannot be sealed.

## Fix

No set shrinks while any candidate is neither responsive nor silent, which holds only within one control timeout of a takeover.

## Tests

`MembershipFailureTest.SuccessorThatFirstHearsACutOffNodeLeavesItItsWitnesses`.
