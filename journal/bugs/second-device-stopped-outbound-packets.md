# A second device without INITIAL_CONTACT stopped all outbound packets

**Found by** an independent model tester of devices and clients, in release 0.3.0.

## How it showed

A second device connected while the first still answered. None of 90 datagrams in 45 s reached either.

## Cause

The new child awaits confirmation, so the old one still sent, but to the new IKE SA's address.

## Fix

That of [the redirected packets](rekey-redirected-packets.md): each child has the path of its own IKE SA. The first device gets the packets until the second sends an IKE request.

## Tests

`SecondDeviceTest.PacketsGoToTheFirstUntilTheSecondConfirmsItsChild`.
