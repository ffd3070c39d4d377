# Routers' configurations are templates

## Problem

`device-config` knew only strongSwan and Libreswan, each in about 300 lines of C++. A tenant with a commercial router had to derive every parameter from the manual.

## Choices

They were compared by reasoning.

| Question | Options | Choice |
|---|---|---|
| Template language | `fmt` strings, as before; Mustache | Mustache, by Debian's header-only library. Prefix pairs need loops, and with `fmt` each loop is code |
| Users' text | An escaping function for each syntax; a list of safe characters | The list. No router here can check an escaping rule, and a mistake would run a tenant's text as a command. A key falls back to hexadecimal, and an identity is refused |
| Proposals | Every allowed algorithm; one suite | One. Routers differ in how they combine lists, and the gateway selects IKE's algorithms before it knows the tunnel |
| The gateway's identity | Always `gateway_id`; the tunnel's `default_identity` | The latter, which is right whether or not the router sends IDr |
| Selectors | Any address, narrowed by the gateway; one child SA for each pair | Pairs. How each router treats narrowing could not be tested |

strongSwan and Libreswan keep their code: certificates, laptops and Libreswan's limits need logic that no other device shares.

## Sources

A model compared each template with the sources below. No router has loaded a file. A schema shows that a keyword and a value exist,
but neither the order of the words on the command line nor how the router then behaves. Of the vendors' web pages, only the beginnings could be read.

| Device | Source | Confirmed |
|---|---|---|
| Cisco | The YANG models of IOS XE 16.12.1 and 17.15.1 (`YangModels/yang`, `vendor/cisco/xe`) | Every `crypto`, `interface`, `tunnel`, access list and `router bgp` command, and every algorithm and identity type. `ip route` and `ip prefix-list` in 17.15.1 only |
| | `CiscoDevNet/terraform-provider-iosxe` | The ranges of `dpd` and of both lifetimes; `esp-gcm` takes a key size and no HMAC |
| | Cisco's document 214728, "Configure Multi-SA Virtual Tunnel Interface" | A tunnel interface with selectors needs 16.12 |
| FortiGate | The schemas of Fortinet's Ansible collection 2.6.0 | Every option and algorithm, in FortiOS 7; `0x` starts a hexadecimal key. `redistribute` and `redistribute6` are listed only for 7.0.0 to 7.0.5 and 7.2.0 |
| | `fortinetdev/terraform-provider-fortios` 1.26 | The lengths of the names and of `localid`; the ranges of both lifetimes, of `le` and of `advertisement-interval` |
| Juniper | The SRX's YANG models of 21.4R1 and 25.4R1 (`Juniper/yang`) | Every statement, with the identity types, zones, policies and BGP; the key's length; the ranges of the lifetimes and of dead peer detection. `sha-512`, `hmac-sha-384`, `hmac-sha-512` and `group21` are in 25.4 only |
| MikroTik | A copy of the manual of May 2025 (`vincitamore/routeros-rag`): "IPsec", "BGP", "Route Selection and Filters" | The algorithms but `sha384`, the identity types, `0x` in a secret, `level`, `dst in`, the BGP connection's properties; a filter chain rejects by default |
| | The API tables of `ansible-collections/community.routeros` | The properties' names. `afi` needs 7.19, and `instance` 7.20 |
| | Users' published configurations only | `my-id=TYPE:VALUE`, `auth-algorithms=""` with GCM, `hash-algorithm=sha384` |
| pfSense | `vpn_ipsec_phase1.php`, `vpn_ipsec_phase2.php` and `ipsec.inc` of 2.9's development branch; the FRR package's forms in `pfsense/FreeBSD-ports` | The fields and choices of both phases, and of FRR's settings, route maps, BGP and neighbors. A VTI's local type Address means /30 or /64, so the file uses Network |

| Device | Not confirmed |
|---|---|
| Cisco | The lengths of the identity and the key; that static routes suffice for a tunnel interface with selectors |
| FortiGate | The key's length; a link-local IPv6 inside address. An IP address is sent as a `keyid`, which works only because the gateway compares identities as text |
| Juniper | The identity's length; `local-as` without `routing-options autonomous-system` |
| MikroTik | The lengths of the identity and the key; the lifetimes' range; BGP from a bridge without ports; what the default firewall exempts |
| pfSense | The labels in 2.7; the lengths and the lifetimes' range; the pages Interfaces, Package Manager and Firewall Rules |

[A later entry](bugs/router-files-leaked-while-down.md) has the sources of the discard routes and of the other corrections.

`generic` has no vendor's syntax, and the tests connect with its values.
