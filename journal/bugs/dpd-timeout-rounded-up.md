# `dpd_timeout` lasted up to 15 s too long

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A timeout of 16 s lasted 31 s.

## Cause

It was converted to a whole number of transmissions.

## Fix

The last transmission's timeout is the remainder.

## Tests

`PolicyEnforcementTest.RequestTimeoutIsExact`.
