# Admission exceeds a link whose speed is unknown

**Found by** a model's review of the manual's known limits.

**Cause.** Capacity was bounded only by the speed that the kernel reports for the interface that has the address. A shaped or virtual link reports none or too much, a keepalived standby has no such
interface, and roles on one card do not know of each other.

**Fix.** The rate of a root `tbf` qdisc bounds the speed too. A front end that does not hold an address uses the interface of its route to it, as the direct path's steering already did.

**Cost.** Such machines admit less than before.

**Still open.** The operator must set `link_speed` for a limit that the machine cannot read, such as a hypervisor's, and for a shaper with classes. `shares_interfaces` covers a card that roles share.
Measuring a link means filling it, which takes the committed packets of a running cluster. Refusing to start without a speed would stop most VMs at an upgrade.

**Tests.** `test_standby_stays_within_the_link_of_its_virtual_addresses` and `test_capacity_stays_within_a_link_that_is_slower_than_it_reports`. The latter is expected to fail with the shaper at the link's other end.

## The rest of a slow link

The cost of a packet omits the ledger and the probes. One tunnel sent, in both directions, what a relay node on a link of 10 Mbit/s admits. The link had no shaper, and each row is one run of 3 s.

| Inner size, bytes | Packets/s | Modelled output, Mbit/s | Node's output with Ethernet headers |
|---|---|---|---|
| 64 | 1,900 | 8.09 | 9.25 |
| 500 | 730 | 8.20 | 9.35 |
| 1,300 | 340 | 8.17 | 9.10 |
| 64 | 190, as on a link of 1 Mbit/s | 0.81 | 1.44 |

So the surplus does not depend on the packet size, and the remaining 18% cover it from about 7 Mbit/s. Many tunnels were not measured.
