# Certificates

**Problem.** Offices and every native laptop client authenticate with certificates. Three things differ from a
single-tenant gateway: the tenant is unknown until IKE_AUTH, each of 60,000 tunnels has its own gateway identity, and the
controller that must end a revoked session may never have seen its certificate.

Only the chosen designs were built. The figures for the others are estimates from the measured parts: OpenSSL 3.0 takes
180 µs to parse one certificate, more than a whole handshake with a pre-shared key (136 µs).

## The gateway's certificate

strongSwan requires the responder's identity to be a name in its certificate.

| Option | Cost |
|---|---|
| One certificate and one name for the cluster | Loses `gateway_id`, the only thing that separates two tenants with the same `peer_id` |
| A stored certificate per tunnel | About 40 MB more in every controller, and a renewal job |
| An authority per tenant | An RSA key generation in `tenant create`, and a migration of existing tenants |
| **One authority and one key; a certificate issued in each handshake** | No storage and no renewal |

The guess was that issuing would need a cache. It does not: a handshake that issues a certificate (1.99 ms) costs no more
than one that parses an uploaded RSA key (2.11 ms), whose first signature also has to set up blinding.

## Revocation

Giving the CRLs to `X509_verify_cert` would parse up to 256 KiB in each handshake, refuse every device of an issuer that has
no list or a stale one, and require the whole chain in each stored session to check it again. Instead an upload is reduced to
a sorted array of 64-bit hashes of issuer and serial number, and the session record has the hashes of its path in the clear.
The check is then a binary search in the tunnel's ordinary reconciliation. It decrypts nothing, and a controller that takes
over applies a revocation that its predecessor missed.

## Verifying twice

The controller that holds the half-open SA verifies the certificate to find the tunnel, and the shard verifies it again, as
with a pre-shared key. Passing the verdict along would save about 0.7 of 2 ms. It was not done: the session would then accept
a handshake on another process's word, and at 2 ms a pool thread has time for about 450 setups a second (computed, not measured under load).

## A copied authority

An authority's certificate is public, so "the tenant whose authority signed it" does not identify a tenant. The first rule
refused a device that sent no `gateway_id` if several tunnels accepted it. A tenant that copied an authority and a `peer_id`
could therefore lock the device out, and got it as soon as its own tenant revoked it. With `peer_address` it could also
make the gateway call the device with a built-in certificate, which devices of every tenant trust.

| Option | Why not |
|---|---|
| The oldest claim wins, or the second is refused | Whoever registers first captures or blocks, and a refusal reveals the other tenant |
| The tenant shows a gateway certificate from the same authority | Everybody can get one from a public authority, and a cross-certificate lets a tenant put its own root above the device's issuer |
| A signature with the authority's key | Tenants of a public or managed authority have no such key |
| **An operator verifies identities** | Chosen. It costs a request to the provider, as a VNI does |

Every field of the two tenants can be equal, so no rule over those fields can prefer the right one.

Pre-shared keys had the same fault in another form: only the 32 oldest tunnels with a `peer_id` were tried, and a tenant
could give that `peer_id` to old tunnels. The limit is now per tenant, and longer lists are tried on the thread pool.

## Fragments

- A fragmented IKE_AUTH is reassembled where the half-open SA is, and encrypted again as one message. Routing, retries and a
  shard of the previous release thus see what they always saw.
- Partial messages are not stored: a sender repeats all fragments, so a takeover costs one retransmission.
- The first plan was to store a message's fragments concatenated in the existing field. The previous release parses that field
  and would abort on it, so the later fragments have a field of their own.
- Fragmenting again at each retransmission would store less, but RFC 7296 requires retransmissions to be identical.
- A buffer in each of 16,384 half-open SAs would allow 512 MiB. One table of 1,024 incomplete requests allows 32 MiB.
