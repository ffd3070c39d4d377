# `apply --prune` lost resources

**Found by** a model's review of the documented limits of release 0.5.0.

**How it shows.** A file that ended after `tunnels:` deleted every tunnel of its tenants. A renamed tunnel whose successor exceeded a quota stayed deleted, with its generated key.
A renamed network was always lost: its successor was refused for the VNI, and the old one was deleted afterwards.

**Cause.** The parser read a key without a value as `[]`. Deletions must come first, to free prefixes and capacity, and nothing checked what followed them.

**Fix.** With `--prune`, a list without a value is an error. The API's dry run takes deletions, and the command changes nothing unless that accepts every creation and update.
The same dry run tells which networks can be deleted first.

A dry run alone was not enough, because a tenant's checks no capacity and none reserves any. So the command exports the tunnels that it will delete, and creates them again if a tunnel's creation fails.
That alone was not enough either: it disconnects devices for a mistake in the file, and a tenant cannot export its users' passwords.

**Tests.** `test_prune_*` in `test_apply.py`.
