# One migration, with a redo log

## Problem

Release 0.4.0 read the records of 0.2.0 and 0.3.0 as they were, and ran beside their processes. So about 40 source files knew old
releases, a record without a checksum counted as intact, and a tenant could lack a uid. Release 0.5.0 also changes keys and moves data between
records, which no reader could hide. It stops the cluster for the upgrade, converts the store once, and reads one format.

The conversion does not fit one etcd transaction (128 operations), any controller may start first, and it may be killed at any point.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Convert each record in place, and tell converted ones by their format | A conversion that reads several records, changes keys or draws random numbers would see a mixture after an interruption. Each would need its own proof |
| Write under a new key prefix, and switch | Resets every `create_revision`, which orders tunnels and is the first epoch of each |
| Keep each original beside its converted record (an undo log) | Twice the operations for each record, and an interruption loses all progress |
| Convert in memory, store the result as a redo log, then apply it | Chosen. A conversion is a plain function of the original records, and backups use the same ones |

`src/control_plane/migration/store_migration.h` has the steps. `StoreMigrationTest` interrupts, overtakes and delays the migration at each of its commits.

## Details that were not obvious

- **Old controllers.** A new controller does not begin while another listens on its control port, so an operator who restarts in turn by habit
  stops nothing. One that is cut off or paused is fenced: each lease is written again, and the records are read only after that.
- **The first byte of a value is 2.** The old releases then stop with "format version 2, expected 1". At any other byte they call the
  cluster record damaged, and advise a restore.
- **Two controllers at once.** The first draft wrote the marker at the start of each attempt. A waiting controller would then displace one that
  is converting a large store, again and again. An attempt now converts first, so it displaces only a process that has been silent for that long.
- **Every `mod_revision` changes.** Sessions, handshake claims and the list of transfers gave their own revision a meaning, so a conversion
  stores that meaning in them.
- **A record that is damaged on one member** is read from another. Otherwise its intact copies would stay in the old format, and become damaged too.
- **A full store** must be migrated too, so the writes are in nested transactions, which etcd's quota does not count. etcd subtracts the outer
  level's size from the nested limit, so conditions and writes share the 128.

## Tenants' uids

A store and its backups are converted separately, and a restore compares tenants by uid. A random uid would make every older tenant differ
between the backup from just before the upgrade and the store just after it. A uid from the name, or from the time of the last deletion in the
audit log, confuses two tenants of one name once the log is trimmed. The uid is therefore a hash of the random uid of the tenant's first tunnel,
or of another random value of its own. The error that remains is the safe one: one tenant can count as two.

A restore by 0.4.0 gave every older tenant the uid 1, or a time in milliseconds. Those are replaced too, because records are now keyed by uid.
