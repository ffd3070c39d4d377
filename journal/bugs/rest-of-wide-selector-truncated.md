# The rest of a wide selector was only partly requested

**Found by** an independent model tester of the fixes to IKE sessions, before their release.

## How it showed

A selector of 10.0.0.0/8 replaced 40 routes. The device accepted it later, and its upper addresses stayed unreachable.

## Cause

The [remaining addresses](widened-prefix-not-requested.md) needed 326 prefixes, and a request holds 255.

## Fix

They are planned as several children, up to 16.

## Tests

`PolicyEnforcementTest.RequestsAWidenedPrefixWhoseRestNeedsSeveralPayloads`.
