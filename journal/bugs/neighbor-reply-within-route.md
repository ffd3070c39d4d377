# No ARP or neighbor reply for an office within a route

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

**How it showed.** With the manual's Linux VTEP and a route such as 10.0.0.0/8, the neighbor entry for an office's host failed, and 0 of 20 packets arrived, for IPv4 and IPv6.

**Cause.** The front end answered for an address behind a tunnel only if no route contained it. Forwarding uses the longest prefix.

**Fix.** It answers if the longest remote prefix is longer than the longest route. Each route knows its parent, so that takes one binary search and a walk up the nested routes.

**Test.** `PacketRouterTest.AnswersArpIfARemotePrefixIsLongerThanEveryRoute`.
