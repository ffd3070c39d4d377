# Failover without a store write per tunnel

## Problem

Version 0.2.0 stores one acquire per tunnel before its packets flow again, so the outage grows with the tunnel count: 0.4 s for
2,000 tunnels and 4.3 s for 15,000.

## Design

The write that stores an activation also names a **standby**, so a setup has no further write. Once the owner's record says that it
failed, every mirror derives the same **implied acquire**: the next epoch, on the standby, with the owner as predecessor. The rest of the
shard treats it like a stored one. Front ends divert by worker. The activation is stored 0.4 s later, at 5,000 a second per controller,
or at once if an IKE response waits for it.

The standby's node holds a **copy** of the spec and keys, which nothing waits for. After the seal, the shard sends each tunnel's
counters and the version of its stored SA set. A copy of another version is not used, and the shard sends the keys.

A crash closes the node's control connection. The scheduler then has the witnesses probe a UDP port, and ICMP port unreachable
makes them report the owner at once. The [eviction rule](eviction-rule.md) is unchanged.

## Results

Worst outage in ms, relay path. The designs ran alternately on 18 cores of a VM whose other cores were busy. The crash is
`silent_node.yaml` with `kill` for `pause`.

| Fault | Stored acquires, no probe | Implied acquires, no copies | With copies |
|---|---|---|---|
| Crashed node, 2,000 tunnels | 412; 385; 403 | 63; 72; 73 | 39; 43; 34 |
| `silent_node`, 2,000 | 426; 309; 423 | 211; 206; 214 | 182; 185; 196 |
| `rack_loss`, 20,000 | 3,280; 2,838; 4,523 | 749; 1,464 (an earlier build, the second under `perf`) | 312; 330; 384 |

Three goals are missed:

- `rack_loss` is above 250 ms. Detection takes about 160 ms, sealing four ledgers 55 to 70 ms, and sending and installing the rest.
  Workers could install the copies during the seal.
- `machine_loss` took 887 ms in one run. The store's election and the scheduler's takeover precede the eviction.
- A crash on the direct path took 178 ms in one run, so the probe gained nothing there. The cause was not traced.

## What the copies cost

- A node needs 1.8 KiB more per tunnel: 12.0 against 10.2 KiB in `rack_loss`.
- Setups were 5% slower on average over nine pairs of runs, which range from 16% slower to 9% faster. A copy costs its controller a
  decryption, a command and two passes over the tunnel's records.
- Each key is on two nodes, so a compromised node exposes twice as many tunnels. Any node can already be given any tunnel.
- A change of fallback, as in a drain, now costs a placement write.

Copies gain only 25 to 30 ms at 2,000 tunnels. They stay because a rack's outage is not reliably below 1 s without them.

## Rules

`models/standby.pml`, which [the named successor](named-successor.md) has replaced, had one tunnel, three workers and a rekey. `scripts/check-models.sh` finds no violation in 1,771,541 states with
three acquires, or in 36,908,057 with `-DMAX_ACQUIRE=4`. Both searches are exhaustive, and each mutant lets a number take effect twice.

| Rule | Model's mutant | Check of the code |
|---|---|---|
| A standby activates only from the sealed ledger | `ACTIVATE_BEFORE_SEAL` | Mutant `claim_one_witness` |
| It is a predecessor of the next acquire | `STANDBY_IS_NO_PREDECESSOR` | None: the named successor now keeps P1 and P2 without it |
| Its SA set was the stored one at or after the failure | `STALE_SA_SET` | None, for the same reason |
| A move is conditional on the owner not having failed | `MOVE_AFTER_OWNER_FAILED` | None, for the same reason |
| So is the replacement of a standby | `REPLACE_AFTER_OWNER_FAILED` | A test in `tunnel_placement_test.cc`. Eight minutes of seeds missed this race |
| A standby is named only with or after the activation | `STANDBY_BEFORE_ACTIVATION` | None: only `commit_activation` names one |

Two rules are outside the model. The standby of a deleted tunnel is not activated, because the owner may have deleted its ledger entries.
If the owner's record is damaged, the next acquire assumes that the standby has activated.

## Upgrade and rollback

A controller of 0.2.0 would give the standby's epoch to another worker. So a failure record activates standbys only if every lease, node
and front end has feature level 1. That alone does not stop an old controller that starts just afterwards. The record therefore begins
with the next format version, on which 0.2.0 exits. It is deleted when the failover's records are complete, so a rollback needs no
conversion. A permanent marker would have forbidden rollbacks.

## Wrong guesses

- The first model let a standby activate by itself from any SA set that it had. That was safe in 61,721,518 states, but needed eight
  rules: a confirmed revocation for each replacement, a fence on the standby in each move, and deletions of ledger entries that wait for
  the standby. Naming the version beside the counters, which are sent per tunnel anyway, removed all three.
- I expected the store to be the whole cost. Without any write, a controller still took about 70 µs per tunnel, spread over record
  lookups, keys and statuses.
- With copies, sending each activation through the tunnel's records gave 417 to 547 ms for the rack. Smaller batches were worse, because
  the answers were handled between them. A dense index and one pass replaced that.
- Copies were first ordered by epoch. The simulator found a late wipe that removed the copy of another worker of the same node. Ordering
  by store revision alone failed six seeds of 3,600. A wipe now needs the same epoch and worker, and a revision that is not older.
