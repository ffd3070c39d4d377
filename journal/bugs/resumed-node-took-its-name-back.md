# A resumed node evicted its replacement

**Found by** an independent model tester of the core, in release 0.3.0.

## How it showed

A node was paused for over 30 s and replaced by a process of the same name. When it resumed, it evicted the replacement.

## Cause

The newer of two processes keeps a name, and the scheduler ordered them by their first status. It forgets a process after 30 s, and at a takeover.

## Fix

A node reports whether it was a member before. Such a process takes a name from another only when that one is silent.
Comparing start times was rejected, because the machines' clocks may differ.

## Tests

`MembershipJoinTest.ResumedProcessDoesNotTakeTheNameOfItsReplacement`.
