# A change of the PRF failed while a front end sent nothing

**Found by** an independent model tester of the fixes to IKE sessions, before their release.

## How it showed

After an IKE rekey that changed the PRF, strongSwan answered no request while one of two front ends could not reach it.

## Cause

The [two forms of a request](ike-rekey-changed-the-prf.md) alternated, and so did the front ends, so one form always took the dead one.

## Fix

The forms alternate in pairs.

## Tests

`IkeRekeyTest.AfterAChangeOfThePrfBothFormsOfARequestTakeEachOfTwoFrontends`.
