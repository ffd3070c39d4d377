# Profiles for clients that cannot be run here

## Problem

No Windows or Apple device was available. Reading their profiles against strongSwan's documentation, Microsoft's reference of the `VpnClient` module and Apple's schema `com.apple.vpn.managed` showed faults that no test could.

## The gateway's certificate on Windows

strongSwan's page `windowsCertRequirements` says that Windows fails with error 13801 unless an IP address is in an alternative name of type DNS. The gateway's had it with type IP.

| Option | Verdict |
|---|---|
| Add the address as a DNS name | It violates the authority's name constraint, which existing clusters keep for 20 years |
| Only `CN=address`, without a DNS name | No source says that Windows accepts it, and a verifier may apply the name constraint to the common name instead |
| The script adds a name to the `hosts` file and connects to it | Chosen. A host name in an alternative name is the documented case, and every authority permits it. The name encodes the address, so an entry never becomes wrong |

## The other changes

| Change | Source |
|---|---|
| The realm goes into an `OU`, and the identity must be a subject | A common name has at most 64 characters, and a `gateway_id` 53 to 60 |
| `::/0` becomes two routes, and only IPv4 decides split tunnelling | strongSwan, `windowsClients`: Windows adds no IPv6 route |
| `-AllUserConnection`, `-MachineCertificateIssuerFilter`, `-DnsSuffix` | Microsoft's reference. `Add-VpnConnectionTriggerDnsConfiguration` lacks `-AllUserConnection`, so it cannot add further domains |
| `DisableClassBasedDefaultRoute` in the phone book | strongSwan, `forwarding`. The key's name is from published phone books, as the file's format is undocumented |
| `Group14` before `ECP256` | One user's report in the issues of Microsoft's documentation, that ECP groups need an ECDSA certificate. Microsoft did not confirm it |
| New authorities have the purposes `serverAuth` and `clientAuth` | The script trusts them for the whole computer |
| `DNSProtocol`, `CertificateType` and `ServerCertificateIssuerCommonName` | Apple's schema |
| `openssl pkcs12 -legacy`, and `::/0` with an IPv6 pool | strongSwan, `appleIkev2Profile` and `ios`. Both are only documented, since the gateway must not widen an endpoint's routes |

The script for a certificate ran twice in PowerShell on Linux, with the VPN and certificate-store cmdlets replaced by functions that print their arguments. It added one line to the `hosts` file, and changed only its own section of the phone book.

## User names

`alice.smith@retail.example` could not be created, and `RETAIL\alice` found no user. Names may now contain `@`. A Windows domain is ignored at sign-in, because some clients always send one.
It is refused at creation: dropping it silently would let `CORP\alice` overwrite the password of `RETAIL\alice`.
