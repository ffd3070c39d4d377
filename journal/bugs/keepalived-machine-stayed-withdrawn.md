# A keepalived machine stayed withdrawn after the repair of its link

**Found by** an independent model tester of the operator's tools. Release 0.3.0 has the same code.

**How it showed.** The holder's VXLAN link lost its carrier for a second. The addresses moved, but the machine never became healthy again, so its group had no standby. About one in 40 other withdrawals ended the same way.

**Cause.** A standby receives probes on the source address of its route to the virtual address, and looked that up once, as it lost the addresses.
With the link down, that was the other link's address. And between keepalived's removals of the two addresses, it was the virtual address itself.

**Fix.** It repeats the lookup at each status, and never binds the virtual address. The socket follows the route until a probe has reached it, and after that only if its address is gone. A probe does not count on an address that the other side's route still uses, since it came through that side's link.
Following every change would let a standby with a dead link pass its probes through the other one. Reading the interfaces' subnets instead needs a netlink query, which can block the thread.

**Regression.** A first fix moved the socket only to an address that shared a longer prefix with the virtual one. An independent model tester of that fix put the virtual address outside its link's subnet:
the socket then moved to the wrong link and stayed there. A second fix ignored probes whenever both sockets had one address. Another tester used one outside link for both sides:
when it failed, both sockets moved to the internal link, and the machine stayed healthy.

**Limit.** If the default route uses a third link, or the sides have different IP versions, and probes arrive there, a socket that was opened during the fault stays there, as in 0.3.0.

**A hidden dead link.** A third tester withdrew a holder with a silently dead link, and then removed that link's carrier. The socket had never received a probe, so it followed the default route, and the machine counted as healthy in 5 of 5 runs.
Release 0.3.0 does that only if the carrier is lost first. Neither prefixes nor probes identify the link, but a route without a gateway does. The front end now keeps that route's source address, also while it holds the virtual addresses,
and binds no other. While the route has another source, the front end reports that it is not ready. The rule about probes remains for a link that no such route has identified.

`SO_DONTROUTE` was rejected because only IPv4 uses it. The query `RTM_GETROUTE` takes no lock, and a standby makes two for each status.
A first version also opened a socket while there was no route at all. The bridge of `test_keepalived_moves_addresses_from_partitioned_front_end` then flooded the probes for it to the device, so no socket opens without a route, as before.

With real keepalived, both of the tester's layouts now give `is_ready` false and `forwarding` 0 during the fault, and recover at the repair. If a holder loses its carrier first, only `is_ready` shows it: keepalived is in `FAULT` by itself, and `forwarding` stays 1.

A tester of this fix also removed the dead link's address, as network managers do. The socket then followed the default route again, which release 0.3.0 does not. Now only another route without a gateway replaces the address
(`SocketStaysOnALinkThatLosesItsAddress`). The cost: if a virtual address is moved behind a gateway and the route gets another source, the standby is not ready until its front end restarts.

Another tester restored an IPv6 address. During duplicate address detection, the link's route had the internal link's source, where a probe then kept the socket. A new source on the same interface now moves it
(`SocketFollowsTheSourceAddressOfItsLink`).

**Still open.** The link is not identified if the front end started during the fault or as the holder, or if the route has a gateway. Only keepalived's configuration names the interface then.
Refusing every route with a gateway would end the probes of a layout that works in 0.3.0.

An independent model tester of the last fix deprecated a standby's IPv6 address, which also gives the route the internal link's source. The socket now follows at once, so `forwarding` stays true after a carrier loss, unlike in 0.3.0; `is_ready` is false and no packet is lost.
An input fault after a deprecation goes undetected, as in 0.3.0. No fix was built. The one to try: accept only a source that belongs to the route's interface (`KnownIssueSocketFollowsASourceAddressOfAnotherLink`).

**Tests.** `StandbySocketsTest`, in which `KnownIssueLinkThatNeverHadAnOnLinkRouteIsNotIdentified` is expected to fail.
