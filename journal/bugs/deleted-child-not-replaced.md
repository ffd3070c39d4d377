# One deleted child SA of several was never replaced

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A device that only responds had a child SA for each prefix, and deleted one. That prefix stayed unreachable while the tunnel was `up`.

## Cause

The gateway as initiator replaced only its last child.

## Fix

It plans the selectors of every child that the peer deletes. The plan is dropped if another child covers them by then.

## Tests

`PolicyEnforcementTest.InitiatorReplacesOneDeletedChildOfSeveral`.
