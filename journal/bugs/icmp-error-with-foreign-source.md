# An office could send ICMP errors from another office's address

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

**How it showed.** 20 of 20 errors with another office's source address reached the VTEP. Echo requests from that address did not.

**Cause.** An error whose source is outside the selectors is admitted by its quote (RFC 4301, section 6.2), because a router may have any address.
The node knew other tunnels' prefixes only if they were nested in the sender's, so nothing checked that source.

**Fix.** Each spec lists the network's office prefixes, summarized above 16, and its address pools. If the source of such an error is in that list or
behind a VTEP, the node drops it. A "packet too big" instead gets the quoted destination as its source, so path MTU discovery survives a summary or a headquarters
with 0.0.0.0/0. Under transit, such a headquarters had caused the loss of branch routers' errors. Any other source passes unchanged.

The cost is a new spec for each tunnel of a network when that list changes, which is paced like a route change. A router whose address lies within a summary is missing from a traceroute.

| Rejected option | Why |
|---|---|
| Replace the source of every such error | Built first. It needs no list, but makes every traceroute wrong, and an end-to-end test requires the router's address |
| Give every tunnel the table of remote prefixes | A round trip before each first placement, and a fan-out at each laptop's sign-in |
| Let a front end check it | A tenant could load the front end's process on the direct path, which admission does not count |

**Tests.** `PacketPathLimitsTest.NoIcmpErrorHasTheSourceAddressOfAnotherTunnel` and `NetworkIndexTest.SpecNamesTheAddressesOfOtherOfficesAndOfLaptops`.
Two tests of `NetworkIndexTest` count notified tunnels. They now start with 17 offices, so that their additions leave the summary unchanged.
