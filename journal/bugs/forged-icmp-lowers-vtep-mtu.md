# A forged ICMP error lowers the MTU toward a VTEP

**Found by** a model's review of the [change to DF](vxlan-fragments-of-two-tenants.md). It is partly fixed.

**How it showed.** One "fragmentation needed" from a device's address quoted VXLAN to a VTEP. The device then sent packets of 1,000 bytes.

| Error to | Its MTU | Relay | Direct path |
|---|---|---|---|
| `gateway_address` | 576 | Inner fragments, or with DF an error | No effect |
| `gateway_address`, with `mtu lock` on the route to the VTEP | 576 or 68 | No effect | No effect |
| `vxlan_address` | 576 | Inner fragments, or with DF an error | The same |
| Either | 68 | **Silent loss** of each packet or fragment above 502 bytes | No effect |

The MTU belongs to the VTEP's address, so it applies to all its tenants, for 10 minutes.

**Cause.** The kernel keeps one path MTU for each destination, whichever address received the error, and raises a smaller value to `net.ipv4.route.min_pmtu`, by default 552.
The relay dropped a datagram that the kernel refused if that MTU was below 576, and told no worker. Release 0.3.0 sent outer fragments instead.

**Fix.** Front ends and workers follow a VTEP's MTU down to 552. No packet is lost silently, unless `min_pmtu` is set lower.

**Tests.** `test_error_with_a_tiny_mtu_causes_no_silent_loss` and `VtepMtuTest.FollowsTheLowestMtuOfTheKernel`.

**The gateway's own errors.** An independent model tester of that fix showed that they were lost below an MTU of 626, because they had 576 bytes and DF. Path MTU discovery from the cloud then failed.
An IPv4 error now has at most 502 bytes (`VtepMtuTest.ErrorToTheCloudFitsTheLowestMtu`), and `test_inner_packets.py` expects that size.

**What remains.** The error still lowers the MTU (`test_error_to_the_public_address_keeps_the_mtu_of_a_vtep`). Senders that ignore ICMP then lose their large packets with DF, and IPv6 of up to 1,280 bytes gets
outer fragments, which weakens isolation.

**Failed attempt.** A build whose VXLAN socket used `IP_PMTUDISC_PROBE` passed that test, and failed two other cases. With `mtu 1400` on the route and no ICMP, it lost a larger packet silently, which the manual's remedy for such paths must prevent.
And after a forged error, the first packet above the link's MTU was refused with an MTU of 526, because `IP_MTU` still reports the forged value, which the front end also passes to the workers.
A whole fix needs each VTEP's configured route MTU and link MTU in a cache on the send path, and `IP_PMTUDISC_OMIT` for datagrams without DF. It would leave errors to `vxlan_address` as they are, and was not built.

The options, and their obstacles:

| Option | Obstacle |
|---|---|
| Send with `IP_PMTUDISC_PROBE`, and trust only the errors to `vxlan_address` | The kernel then ignores a route's `mtu` too, so the front end needs a route cache and a lookup for each send. Without CAP_NET_RAW it sees no error at all |
| Ignore an MTU below 1,330 | A real path with such an MTU would lose packets silently |
| Confirm an error with a probe that has a secret | Another path of a multipath route may carry the probe, and the relay's kernel has already accepted the error |
