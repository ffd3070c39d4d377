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

| Device | Checked against | From memory only |
|---|---|---|
| FortiGate | The options and values in Fortinet's Ansible collection | The lengths of the identity and the key |
| Juniper | Juniper's YANG model of 25.4, and its reference for `policy` | The identity types `inet6` and `key-id`; zones and policies |
| Cisco | The values and ranges in Cisco's Terraform provider | The syntax of the commands; the lengths |
| MikroTik | The values in the community's Terraform provider, which quotes the manual | The form `type:value` of identities; the empty `auth-algorithms` for GCM |
| pfSense | The labels in its source | |
