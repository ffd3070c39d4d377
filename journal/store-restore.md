# Restore as a new generation, into a running store

## Problem

A restore moves the store back in time, while controllers, nodes and front ends keep running with state from the future.
SAs in a backup have stale owners and counters. Surviving processes used to refuse a new generation forever, and a
controller took a store with a lower revision for one that it had caught up with.

## Options

1. **etcd's snapshot and `snapshot restore`.** It needs a command on every member's machine, the file holds every SA, and
   the restored store serves them until something deletes them. Not built.
2. **Records, written through the client API** (chosen). One command works for any deployment. It takes many
   transactions, so the cluster record fences it: every batch of a controller compares that record's value, and the
   restore's first transaction changes it. Leases alone are no fence, because a paused controller could create one
   after the restore has deleted it.

The backup omits a list of tables instead of naming those that it keeps. A table that somebody forgets to classify is
then restored needlessly, which is better than lost.

## Leaving the old generation

Resetting each component in place would need a second, rarely used initialization path in every role. Exiting would need a
supervisor, which a local cluster lacks. A process therefore runs its own command line again with `exec`, which is the
restart that every other fault already tests.

Generations are random, so two of them have no order. A node follows the controllers, and a controller follows the store.

## Bugs found

| Bug | Fix |
|---|---|
| A replaced store, with a revision below the watch's, counted as synchronized. | A linearizable read that contradicts the watch restarts the controller. |
| Nodes and front ends of an old generation kept their keys and ports forever. | They restart. |
| With a full quota, the API could only say that the scheduler stored no outcome. | Controllers poll etcd's alarms, and the error names the cause and the command. |
| For half a second after a repair, changes were still refused for the polled alarm. | While the alarm is set, each synchronization reads it again. |
| The first draft parsed the cluster record with its format byte, so any write of it would have ended the generation. | One function decodes it. |
| After a whole-cluster crash and a start with 3 of 8 nodes, traffic returned after about 12 s, because the absent witnesses might only be paused. | If every live node joined under the current scheduler, a former node's ledger is lost after 5 failure timeouts, not 30. Traffic returned within 5 s. |

## Revocations

A restore brought back tokens, users, keys and CRLs that had been revoked since the backup. Three tests even required that.

| Option | Verdict |
|---|---|
| A log of revocations outside the store | A second replicated store, which is lost in the same disaster |
| Replay the audit log | It is trimmed, and has no values |
| Never restore a credential | Every device would need a new key after each restore |
| Disable a tunnel that the store lacks | After the loss of every disk, the restore would succeed and connect nobody |
| Take credentials from the store that is being replaced, and refuse a tunnel or tenant that it lacks | Chosen |

A token is kept only if both have it, so a restore also removes one that an intruder created. The first transaction used to empty the store. It now
leaves the four tables with credentials, or a repeat of an interrupted restore would know no revocation. They are read again after that
transaction, which fences the controllers.

Tunnels and users are matched by uid. A tenant had none at first: see [the bug that followed](bugs/restore-mixed-tenants.md).
