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

## Limits

[Checksums](record-checksums.md) came later, for damage that parses. The replacement of child SAs is tested with fake nodes, and the simulator injects no damage.
