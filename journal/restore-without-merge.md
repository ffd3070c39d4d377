# A restore never merges histories

## Problem

`store restore` of 0.4.0 combined the backup and the store table by table, in 1,800 lines, and always began a new generation.

- Each table needed a guess about how the two histories were related. Four guesses had counterexamples that stayed open: tenants without uids, usage of a
  store that continued from old disks, two keys for request IDs, and audit keys that overflowed after 29 alternating restores. The journal has over 30 earlier ones, named `restore-*` and `second-restore-*`.
- It wrote records behind the scheduler, so it repeated the scheduler's rules for VNIs and identities, and checked no quota or capacity.
- A restore of 0.6 s on a healthy cluster stopped a strongSwan with the generated configuration for 176 s, also if nothing had changed.

## Options

| Option | Verdict |
|---|---|
| Key every history record so that a merge is a set union | Leaves the outage, and the configuration still needs the guesses |
| Restore only into an empty store. Undo changes with `export` and `apply` | An export has no tokens, `apply` deletes nothing, and neither knows a revocation |
| A live store keeps its history, and gets the configuration as ordinary requests. An empty one gets the whole backup | Chosen |

A store that has tenants but lacks the backup's last audit record is neither. Applying only the configuration would silently drop the backup's usage and
idempotency keys, and keep credentials that were revoked before the backup. So it is refused, and `--replace` makes the loss of the store's history the operator's decision.

## How the requests reach the scheduler

| Option | Verdict |
|---|---|
| The REST API | The command has only a controller's role file, without the API's authority. The API cannot set a token's digest or a tenant's uid, and should not |
| The command joins the control network as a controller | Every process would take it for one |
| The command puts a batch of requests in the store, and the scheduler's controller replaces it with the responses | Chosen. It reuses the client that applies each request once across takeovers |

The command first runs the whole plan through the scheduler's model, as `apply --dry-run` does. That also finds the order: a refused request is tried again
after the others, until a pass accepts none. True cycles, such as two tunnels that have exchanged prefixes, are refused. Deleting and creating one of the two would
resolve them, but an interruption between the two steps would lose its current key.

Each update and deletion is conditional on its record, and each creation on its tenant's. A concurrent change therefore causes a new plan, and is never overwritten unseen.

## Identity

Tenants are matched by uid, or by a tunnel, endpoint, user or token that both sides have. Nothing is inferred from the audit log or from revisions any more. A tenant
without such evidence counts as another one, which is the safe error.

A revived tunnel gets a new uid, because its deleted predecessor may still be on a node, and be reported under the old one. So tunnels are matched by `gateway_id`.
The cost is that it no longer keeps its age and totals.

## Result

A restore of an unchanged cluster lost 0 of 150 pings of a strongSwan. With 300 tenants and 3,000 tunnels, in one run of an unoptimized build on a loaded machine, a restore took 1.5 s without
a change, 7.3 s to delete them all, and 10.3 s to create them again.
