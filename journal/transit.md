# Transit, inside addresses and diagnosis

## Problem

Two branches of one network could not reach each other. A route-based device that pinged the gateway's end of its tunnel got
`selector_mismatch`. With a wrong VTEP or router MAC, the gateway said only that the tunnel was up, and front ends' drops had no owner.

The options below were compared by reasoning. Only the chosen ones were built, and transit throughput was not measured.

## How a packet reaches the other tunnel

| Option | Verdict |
|---|---|
| Worker to worker | Every worker would need the steering table, and a move would need an end marker from every worker |
| A shortcut when both tunnels are on one worker | A move of either one would reorder packets between the two paths |
| VXLAN to the group's own address | The kernel would steer it. But the network may duplicate it, nothing acknowledges it, and the group's address would become a VTEP of every network |
| A link record to the source tunnel's egress front end | Chosen |

The packet waits in the delivery stage for its ledger round, like any other. The link removes duplicates. The front end looks it up with
the function that steers VXLAN, so priorities, flow hashes and end markers apply unchanged. It first checks that the source tunnel
still belongs to the VNI, because a worker may hold a deleted tunnel after another tenant has taken that VNI.

One thing was missing for order. On the direct path, a move's barrier completed once the node's interfaces had its packets, while
transit packets could still be on their way to the front end. The barrier of a tunnel with transit now also waits for an echo.

The cost is that transit passes through the front end's process even on the direct path. Other tunnels test three fields that are
in cache lines which they already load.

## Commitments

At first, transit broke P5 on the direct path twice. Admission counted only the kernel program's capacity. And a direct worker shed no
steered packet for a congested front end, so nothing limited a transit flood in the link socket that also carries probes.

A direct front end now also advertises its calibration as a relay, and each group has a second budget for the commitments of networks with
transit. It charges both directions, although only one enters transit, because a shared commitment is reserved as the mean of two unequal directions.
A worker sheds such a network's ESP above its commitments while the egress front end is congested. It decides before decryption, so that includes ESP for VTEPs.

## Which table decides

Giving every worker a current table of all remote prefixes would send a spec to every tunnel at each laptop's sign-in. A worker instead
sends every packet without a route to the front end. It needs a remote prefix only if that lies within a route, so only such changes fan out.

## Inside addresses

The selectors must admit the inside subnet, and a child SA's selectors are a cross product. A tenant's branch could thus have sent from
any address that it named as an inside subnet. The worker therefore drops such a source unless the tunnel also has its longest prefix.

## Drops at front ends

Front ends could have sent numbered reports to the scheduler, as nodes do. That needs a stored cursor for each of 400 front ends in each
traffic record. They instead send a tunnel's counts to its worker once a second, and the existing reports store them. A lost segment
loses those counts. A network has no worker, so its counts stay in the front ends until a diagnosis asks.

## Finding a wrong VTEP or MAC

Watching the source MAC of tenant frames would cost every packet a comparison, and a router that receives nothing often sends nothing.
A ping would need an address of the tenant's, and its reply would be steered to a tunnel. Two probes need no address: an ARP probe
(RFC 5227) for an address of a route, and a ping to ff02::1 from a link-local address, which makes every IPv6 node solicit that address.
A Linux VTEP answers the first if it has the address, and the second in any case. An IPv4-only router in front of its VMs answers neither,
so silence alone is `unknown`.

## Results

`tests/test_tenant_network.py` has three strongSwan offices and 500 VMs. Through five moves and twelve route changes, every datagram arrived
once, transit flows kept their order, and the usage records equalled the capture to the byte, on both data paths. After a node was killed, its
tunnel's records lacked 471 kB of 4,231 kB outbound on the relay and 402 kB of 4,325 kB on the direct path. The other tunnels lacked nothing.

The first run failed because the configuration of headquarters was generated before the branches existed. The manual now says to generate it again.
