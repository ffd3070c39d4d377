# Record checksums that release 0.2.0 cannot leave stale

## Problem

A stored value was a version byte and a protobuf message. Most changes of one byte still parse: a token record with a changed
letter counted as intact on 0.2.0, and a changed epoch or `is_read_only` would too. A version byte that changed from 1 to 2
stopped every controller.

Release 0.2.0 must read and rewrite new records during an upgrade and after a rollback. It stops at format version 2, and it
keeps unknown fields when it changes a record.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Format version 2 once every controller is upgraded | No rollback, and a migration that changes every `mod_revision`, which sessions refer to. |
| A checksum field | 0.2.0 stores it again with other content, so an intact record looks damaged. |
| The same, with the revision of the write | A writer does not know that revision. The key's version would do, but the scheduler queues writes ahead of the store. |
| A second key with the checksum | Doubles the keys and halves the size of a transaction. |
| Unknown fields with padded varints | Chosen. Parsers accept the padding and serializers never write it, so a rewrite by 0.2.0 removes the mark. |

The first sketch had the mark only at the end. A truncation at a field boundary then looked like a record of 0.2.0. With a mark at
each end, either one requires the other and the CRC-32. The cost is 15 bytes a record.

`RecordCodecTest` tries all 255 changes of each byte and every truncation. A value cut to its first byte is also how 0.2.0 stores an
empty record, and at first passed as one: a tenant without quotas, or a sealed ledger without counters. The writers of 0.2.0 can leave only
three types empty, so that value is now damaged for every other type. Of the three, an empty assignment equals the substitute of a damaged
one, and the pool's load is rewritten every 2 s. A chunk of traffic totals that is cut to exactly one byte still reads as empty.

## Store format 3

Release 0.5.0 converts every record once ([one-migration.md](one-migration.md)), so the padded fields and the values without a checksum are gone.
A value is a signature, the CRC-32, the format and the record: 8 bytes of framing. The CRC covers the format, so damage is never taken for a later
release. A value counts as a damaged record if exactly one of its signature and its CRC matches, which needs no list of the keys that hold records.
