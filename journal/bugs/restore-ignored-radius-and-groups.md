# A live restore changed the access of RADIUS users and of groups

**Found by** an independent test, with strongSwan and FreeRADIUS.

**Cause.** The rules by which a restore undoes no revocation were older than RADIUS and groups.

| Since the backup | A plain restore did this | It now does this |
|---|---|---|
| A revoked user was created, to block the server's user of that name | Deleted it, so that user signed in again | Keeps it |
| A local user was deleted | Revived it as revoked, which locked out the server's user | Revives it without password and certificate |
| A user moved to a new group | Kept the user's group and restored the old `group_routes`, so the user reached the whole network | Keeps `group_routes` and `requires_group` too. On a revived endpoint, a user whose groups have changed loses that network |
| The RADIUS servers were removed (`--revive all`) | Chose another `service_address`, which the server did not know | Restores that address |

An independent test broke this fix twice. Restored `routes` beside the present groups permitted more than either state, so an endpoint with groups keeps its `routes` too.
A revived `alice@example.com` hid the revoked `alice`, so a revocation of either name now blocks the server's user.

**Cost.** Only `--revive all` undoes a mistaken change of `group_routes`, or of `routes` beside them.

**Tests.** `RadiusRestoreTest`.
