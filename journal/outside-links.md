# A front end that loses one outside link

## Problem

A front end that lost only its peer side, its VXLAN side or its output passed every health check, and lost its share of the
traffic until the repair. Its one test was whether it received anything at all, on either side.

## What can show the fault

| Evidence | Verdict |
|---|---|
| Each side's counters | Not built. They cannot tell a dead input from an idle one, and say nothing about output. An outsider could send for a while and stop. |
| Send errors | Not built. A tenant causes them with an unreachable VTEP, and a switch that drops causes none. |
| Pings to peers and VTEPs | Not built. They need privilege, miss a filter on the ports, and behind a load balancer the reply reaches any machine. |
| Probes between the group's machines, through the real edge sockets (chosen) | Both ends are trusted, and they work without traffic. They miss a fault beyond the path between the machines. |

One scheduler judges all reports, so two machines never both yield. It fails the existing `forwarding` check, so no
configuration of keepalived or of a load balancer changes.

## Which end has failed

With three machines, the other paths show it. With two, a broken path is ambiguous unless its receiver gets traffic, and
keepalived's standby never does. The scheduler then withdraws one machine, and sees whether the other receives.

| Version | Result |
|---|---|
| Each side runs its own trial | 3 of 400 seeds violated P3. With both inputs cut, the two trials withdrew different machines, so neither took effect. |
| A trial only if traffic was steady when the path broke | With keepalived, a VXLAN link that failed just after the traffic began was never found. |
| One trial for the group, and one every 9 s while neither end has traffic (chosen) | No violation in 600 seeds, and a worst outage of 2.3 s. |

The price is that a fault of one of two machines can withdraw the healthy one for 1.8 s. A third machine avoids that.
On the relay with keepalived, independent model testers saw a standby's carrier loss stop the holder's traffic for up to about 2.5 s, mostly 2.3 s, which is within the 3 s of P3.

## Measured

One run each of `tests/test_outside_links.py`, with two machines, at a load average of about 90:

| Outage, s | Peer side | VXLAN side | Output | VXLAN input |
|---|---|---|---|---|
| Load balancer | 1.18 | 1.30 | 1.09 | 1.22 |
| keepalived | 1.69 | 1.17 | 1.38 | 1.23 |
