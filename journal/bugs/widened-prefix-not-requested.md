# A widened prefix was requested only once

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A /24 became a /23. The device, which still had the /24, narrowed the request to that. The gateway never asked again, so the new half stayed unreachable.

## Cause

A prefix counted as covered if the new child overlapped it.

## Fix

If the answer adds nothing to the existing children, the gateway requests the remaining addresses as prefixes, and repeats that while the device refuses.
Repeating the whole request would add a duplicate child each time. Deleting the duplicate does not help, because a device with `close_action = start` replaces it.
The first request stays whole, since Libreswan accepts only its exact subnets.

## Tests

`PolicyEnforcementTest.RepeatsTheRequestForAWidenedPrefixWithoutMoreChildren`.
