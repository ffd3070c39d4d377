# Containing damaged records

## Problem

One record that did not parse stopped every controller, at every restart, unless it was a session. One unreadable session failed a
rotation of the master key. Both were found by reading.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Skip the record | An absent placement means "never placed", so its SAs would restart their counters and break P1. Readers also assume that a tunnel has a network and an assignment. |
| Keep the previous value in memory | A restarted controller has none, so mirrors would disagree at one revision. |
| Delete a damaged tunnel | The damage may be in one etcd member's copy, and the deletion would destroy the intact ones. |
| A checksum in each record | Release 0.1.0 keeps unknown fields when it changes a record, so it would store stale checksums. |
| A substitute that depends only on the key and the revision | Chosen. |

## Design

Each substitute is a state that the code already handled.

- A **placement** names a worker without a node record, at the revision of the damaged write. No epoch exceeds a revision, so every
  stored child SA has a lost predecessor and is replaced, as after a power loss. An absent **node** or **ledger chunk** has the same effect.
- A **lease** is vacant at that revision, so fencing epochs and IKE IVs still increase.
- A **tunnel** looks deleted, but its shard ignores it, so its index stays taken until an operator discards it.
- A **network** has no tenant or front-end group. Only the tenant of its tunnels may take the VNI again, because of P6.

The scheduler is the only writer of configuration, so it stores the previous value again if it saw the revision before the damage.
Otherwise it raises its lease's epoch, so that a new scheduler loads the store as it is.

## Limits

[Checksums](record-checksums.md) came later, for damage that parses. The replacement of child SAs is tested with fake nodes, and the simulator injects no damage.

## Effect by record

| Record | Effect | What to do |
|---|---|---|
| Session | The tunnel loses its SAs, and its device must connect again. | Nothing |
| Placement, node, sealed ledger | The child SAs of the tunnels that depend on it are replaced. | `store discard-damaged` clears the alert. |
| Lease, front end | It is written again. | Nothing |
| Assignment | The tunnel stays on its node, and the next scheduler assigns it again. | Nothing |
| Tunnel | It carries no traffic, and the API omits it. | `store discard-damaged`, and create it again. |
| Network | Its tunnels carry no traffic. | Create it again with the same tenant and VNI. |
| Tenant | It trusts no certificate, and can add no tunnel. | Set its quotas and certificates again. |
| Endpoint, user, token | It is absent, and its sessions end. | Create it again. |
| Gateway authority | Handshakes with certificates or passwords fail. | `store restore`. Or discard it, restart a controller, and give devices the new authority. |
| Any other | Its events, totals, usage, audit entries, request outcomes or node settings are lost. | `store discard-damaged` |
