# Credentials that two tenants share

A device that sends no IDr is found by its `peer_id` and key. With the same pair in two tenants it was refused as ambiguous, and
once one tenant changed its key, the device connected to the other. The check counted matches at the time of the handshake, so
removing one match turned a refusal into a wrong delivery.

| Option | Verdict |
|---|---|
| Require IDr | Many routers cannot send it. |
| Make `peer_id` unique in the cluster | Private addresses are common identities, and a tenant could reserve another's. |
| Refuse the duplicate pair | Chosen for new changes. |
| Mark both tunnels when one of a stored pair changes | Two records in one change, and no event until then. |
| Mark both when a scheduler loads them | Chosen. The marks precede every later change in the commit queue, and only a tunnel's own new key or `peer_id` clears its mark. |

A refusal tells the caller that its guess is another tenant's key. So does IKE. Each API guess is an audited change, charged at 50
a second per controller, also inside `apply`. An `apply` is charged before it runs, and is refused while the tenant is in debt, so the
burst is at most 1,500. Pacing its changes was rejected, because 1,000 would outlast the client's timeout. One source address gets 2,048 half-open SAs per 30 s from each controller, which is
68 a second, and needs no token. A tenant's dry run loads only its own tunnels, so it tests nothing.

Duplicates within one tenant stay allowed: one device with two tunnels is an ordinary design, and no packet leaves the tenant. A
credential that its only tenant has given up may be taken by another, which is how an office changes its tenant.

Certificates had the same fault through `verified_identities`. If two tenants had one identity and one authority, a revocation by
the first sent the device to the second. So did a tenant with the device's IDi beside one with its IDr. A request now has one
verified tenant or none. Laptops are not affected, because only a `gateway_id` selects an endpoint.
