# Changes that undid others

Each of these requests succeeded, and reversed a decision that its sender did not know of, or had no right to reverse.

## Revocation lists

An upload replaced all lists. So yesterday's CRL from a cache, an old export, or the CRL of a second authority alone made
revoked certificates valid again.

| Option | Why not |
|---|---|
| Keep the union of all entries ever uploaded | It grows without a bound, and `certificateHold` could never end |
| Merge by issuer, and keep the newer list | The stored value then differs from the declared one, so `apply` reports a change forever |
| Compare `thisUpdate` only | Two lists of one second tie, and it misses the omitted authority |

**A revocation now ends only with a newer list of the same key and distribution point**, by CRL number and then by
`thisUpdate`. Removing the authority or all lists is explicit, and still works. The update is conditional on the tenant's
revision, since two controllers could otherwise each accept a list.

## `gateway_id`

It was a status, so an export lacked it, and every tunnel created from that export refused its device.

| Option | Why not |
|---|---|
| Derive it from the names | Anyone could guess it, and existing tunnels have another |
| A setting that anyone may choose | After a deletion, another tenant could take the identity, upload the public CA and receive the device |
| A setting for operators only | A tenant could not apply its own export |

**It is a setting that ends in a hash of the tenant's name.** The hash has no key, so it holds in another cluster. Taking an
identity needs a tenant name with the same 64 bits. Identities of 0.2.0 have no hash, so only an operator restores those.

Users' passwords still do not round-trip. The stored NT hash is equivalent to the password, and the API promises never to show it.
Exporting its ciphertext would work only under the same master key, where a backup already does. `apply` names each such user.

## `peak_rate`

Making the field operator-only would break tenants that shape their own traffic. The record therefore keeps the value that a
tenant's token set, and any other value is an operator's. A flag would be wrong after a controller of 0.2.0 changed the rate
without it. Stored rates have an unknown author, and count as an operator's.

That does not limit a tenant, which can delete the tunnel or create a second one. So it cannot delete such a tunnel, and the
quota `max_peak_rate` covers the tunnels that do not exist yet.
