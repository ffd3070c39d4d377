# Live devices lost their SAs while a front end's outside link was dead

**Found by** an independent model tester of the core, in release 0.3.0.

## How it showed

One of two front ends lost its link toward the devices. With a `dpd_timeout` of 20 s, 10 of 60 devices that answered every request were declared dead within 40 s.

## Cause

Each transmission of a request left through a random front end, and one with a dead link stays a member. All five took it once in 32 checks.

## Fix

Successive transmissions take successive front ends, so one such front end costs at most one retransmission, whether or not its fault has been detected.

## Tests

`TunnelSessionTest.FirstRetransmissionAvoidsAFrontendThatSendsNothing`.
