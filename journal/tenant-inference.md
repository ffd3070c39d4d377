# What a tenant could infer

## The number of tunnels

A tunnel got the lowest free index, which its tenant sees in `gateway_id` and in SPIs. Sizes below are calculated for 60,000 tunnels
on 400 nodes. The effect of sparse indexes on a front end's cache misses was not measured.

| Option | Verdict |
|---|---|
| Encrypt the index in SPIs | Front ends and nodes need a key and work for each packet, and release 0.1.0 could not steer. |
| Encrypt the lowest free number | Deleting and creating a tunnel shows whether anybody created one in between. |
| Random in all 20 bits | The steering array grows from 1 to 16 MiB. Traffic records grow from 59 to 1,024, and their cursors from at most 0.6 to 10 MB. |
| Random in 17 bits, with one more whenever 7/8 are taken | Chosen: 2 MiB, 128 records and at most 1.2 MB. The distribution is the same up to 114,000 tunnels. |

Three things had relied on dense indexes:

- The scheduler stored one traffic record every 250 ms, so a small cluster's totals would be 32 s old. A transaction now has up to 63.
- A worker keeps a fence for each index that it has held. A tenant therefore reuses its own released indexes first.
- The simulator tests P6 by giving one tenant's index to another. It sets `tunnel_index_bits` to 1.

## Another tenant's `peer_id`

A wrong key caused an event only if one tunnel in the cluster had the `peer_id`. Dropping the event would hide a common
misconfiguration, so the refusal is now evaluated for each tenant alone. At two writes a second, an event's delay would count the tenants
before it, so one handshake's events are written together. Above 64 tenants none is written, because the sender is unauthenticated.

## Spare capacity

A tenant without quotas could reserve all of it. Refusing tokens until quotas are set adds a step to every first use, and limiting only a
token's own requests misses the sessions of its laptops. So absent quotas have defaults while the tenant has a writable token. P5 still
requires refusing what does not fit.

## Every channel

| Channel | Rule |
|---|---|
| Paths | Another tenant's path gets the 404 of a tenant that does not exist, before any lookup. |
| Lists, filters, page tokens | They cover only the tenant's own resources. The audit log's page token is encrypted, because a position counts everybody's changes. |
| Conflicts | Names and prefixes are unique within a tenant. Only VNIs and tenant names are unique in the cluster, and only operators choose them. |
| Capacity | A refusal has figures only if the tenant's own quota caused it. A tenant that can make changes always has quotas, which are checked first. Its dry runs do not check capacity. |
| `gateway_id`, inbound SPIs | They contain the tunnel's index, which is random. Its range doubles from 114,000 tunnels on, so a larger cluster should raise `pool.tunnel_index_bits`. |
| Events | A refused handshake gives each tenant the event that it would get as the only tenant, if at most 64 tenants use that `peer_id`. |
| Placement | Responses omit `node`, `worker`, `target_node` and `fallback_node`, and the log omits operators' moves. |
| Entity tags | They are keyed digests of the resource, not store revisions. |
| Idempotency keys | Each token has its own. |
| A reused tenant name | A tenant cannot be deleted while it has tokens, and its successor sees none of its log. |

`tests/test_tenant_access.py` calls every operation with a tenant's token, against another tenant and an absent one, and
compares the responses.
