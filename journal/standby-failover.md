# Failover without a store write per tunnel

Status: modelled, not built.

## Problem

A failover stores one acquire per tunnel before its packets flow again, so the outage grows with the tunnel count: 0.4 s for
2,000 tunnels and 4.3 s for 15,000 in version 0.2.0. If a **standby** holds each tunnel's keys beforehand, the record that marks
the owner failed can stand for all those acquires. A worker then activates without a record of its own, which is new, so the
protocol was model-checked first.

## Rules

`models/standby.pml` has one tunnel, three workers and a rekey from one SA to another. `scripts/check-models.sh` searches it in
about five CPU-minutes and 6 GB. Removing any one of these rules lets a sequence number take effect twice.

| Rule | Mutant | What happens without it |
|---|---|---|
| A standby activates only from the owner's sealed ledger | `ACTIVATE_BEFORE_SEAL` | A paused owner continues beside it |
| A standby is named only after the owner's activation is stored | `STANDBY_BEFORE_ACTIVATION` | The owner's ledger lacks its predecessors' counters |
| The standby is a predecessor of the next acquire | `STANDBY_IS_NO_PREDECESSOR` | The next target repeats the standby's numbers |
| Also when that acquire is a planned move | `MOVE_IGNORES_STANDBY` | The source releases and then fails, and its standby activates beside the target |
| A standby is replaced only after it confirms a revocation or is sealed | `REPLACE_WITHOUT_REVOCATION` | Two standbys activate |
| That replacement is conditional on the owner not having failed | `REPLACE_AFTER_OWNER_FAILED` | A standby that activated and then failed is forgotten |
| A standby merges the counters of all the tunnel's SAs, also those whose keys it lacks | `MERGE_KNOWN_SAS_ONLY` | Keys that arrive late start from zero |
| The owner deletes an SA's ledger entry only after the standby has dropped the key | `DELETE_BEFORE_STANDBY_KNOWS` | A standby with an old SA set uses a deleted SA from zero |

A standby's epoch lies between that of its owner's acquire and the next one, so the existing fence orders it against every other
command.

Ignoring SAs that have no entry is no substitute for the last rule. A deletion can reach the two witnesses with the newest mark and
miss one with an older mark, so a seal can return an entry that is too low. This is reasoned, since the model has one register for a quorum.

## Results

| Bound | Search | States | Violations |
|---|---|---|---|
| Two acquires | Exhaustive | 61,721,518 | 0 |
| Three acquires | Bit-state, hash factor 2.2, so far from complete | 123 million | 0 |
| Each mutant, two acquires | To the first violation | 1,993 to 3.3 million | 1 |

## Wrong guesses

- I expected a standby that does not register the merged counters to be unsafe, as the target of an acquire is. That variant has no
  violation in its 61,099,784 states: the failed owner stays a predecessor until the next acquire is activated, so its sealed ledger is
  read again. The standby still needs a ledger round before it sends or delivers, so little time would be saved.
- The first model remembered a standby's oldest SA set per worker, not per acquire. It reported a violation in which a
  standby used a set that was older than its nomination. An implementation must likewise never activate keys that it holds from
  an earlier epoch.

## Costs to weigh

A planned move must fence the standby, so a dead standby delays it; doing that before steering switches keeps the delay out of the
pause. Every rekey reaches two nodes, and each key is in two nodes' memory.
