# Generated files sent cleartext while the tunnel was down

**Found by** a review of the vendors' manuals. No router has loaded these files.

| Fault | Fix | Source that was opened |
|---|---|---|
| FortiGate: the tunnel's route becomes inactive, and the default route applies | A blackhole route with distance 254 | Fortinet's Technical Tip 192526 and cookbook page "Pointing to branch offices with black hole routes"; the CLI reference of `router static6`, 7.2.2 |
| Cisco: the same | `Null0 254` | Only a third-party guide to IOS's static routes |
| Juniper: the same | `discard`, `preference 254`, and `no-readvertise` so that BGP does not export it | Juniper's pages on static route preferences and `qualified-next-hop`; `no-readvertise` only in a user's configuration |
| pfSense: no policy exists before the child SA | A floating rule, outbound on WAN | Netgate's "Floating Rules", without the fields' labels |
| strongSwan: the same | A connection with `mode = drop`. A trap policy was rejected, because each packet to a removed prefix would request an overlapping child | `test_linux_sends_no_cleartext_while_the_tunnel_is_down`, which also checks that Libreswan keeps its policy |
| BIRD and FRR: the learned routes are withdrawn | Blackhole routes | The tests run both programs |
| A selector of 0.0.0.0/0 competed with the default route, and Junos refuses it | Two /1 prefixes | The review's reading of Juniper's "Traffic Selectors in Route-Based VPNs" |
| MikroTik: a selector that contains the LAN took the router's replies to it | A policy with `action=none` first | A copy of the manual's "IPsec", Policies |
| Cisco: the file's IKEv2 policy displaces the default one | It also lists `proposal default` | Not confirmed. Third-party notes show only that a proposal of that name exists |
| pfSense: no ESP in UDP over IPv6 | The file is refused without `raw_esp` | OPNsense's documentation pull requests 510 and 572 |
| pfSense: a second tunnel to one gateway is refused, or had the first one's identities | "Gateway duplicates", and the `gateway_id` as the peer's identity | A copy of `vpn_ipsec_phase1.php` |
| Juniper: a key ID has at most 127 characters | It is refused | The review's reading of the YANG model |

The gateway also sent INITIAL_CONTACT with its address as the identity. All tunnels have that identity, so the device deleted the IKE SA of another tunnel with the same `peer_id`. It now omits the notification there, so a device keeps a lost IKE SA until its own liveness check fails.

**What failed.** With user-space ESP, strongSwan also installs a route for a drop policy. With a selector of 0.0.0.0/0 that route took its IKE messages, which `tests/test_tenant_network.py` showed. The policy now omits the gateway's address.

**With BGP.** A discard route for each present route was rejected. The gateway later advertises a wider prefix for them, as at the ninth host route, and the stale discard routes would then hide it. So they are the configured selectors or the private ranges.

**Not changed.** As initiator the gateway still tries the `gateway_id` first, which costs a Cisco, Juniper or MikroTik router one refused handshake. The other order would cost every installed strongSwan and Libreswan file one.

**Tests.** `test_network_has_no_path_outside_the_tunnel` and the three tests after it. `test_bgp_replaces_the_static_routes` took any static route for one through the tunnel, and now looks for the latter.
