# Caveats of backups, records and usage

A model reviewer collected these from the manual and the journal. None was changed.

| Caveat | Verdict |
|---|---|
| A restore into an empty store revives revoked credentials | Breaks no promise. No record of the revocations exists, and the restore is refused unless the operator passes `--revive all` |
| A controller of 0.2.0 exits during a standby failover | Breaks no promise. Tunnels stay up, and running on would give one epoch to two workers |
| A damaged cluster record stops the controllers | Breaks no promise, which names this exception. Without the generation, a controller cannot tell whether its SAs are current |

## Open: damage that reads as valid

Release 0.2.0 wrote no checksums, and stores empty totals as one byte. A changed byte in such a record, or totals cut to one byte, cannot be told from what
that release may have written. Refusing either would refuse intact stores of 0.2.0. `RecordCodecTest.KnownIssueDetectsDamageThatThePreviousReleaseCouldHaveWritten` shows both.

No decoder can fix that. It is a function of the key and the value, and in both cases the damaged value equals, byte for byte, the intact encoding of another record.
A checksum that is added later would only certify what the bytes are then. It would detect later damage, and each record gets one at its next change.

Usage during an outage has [its own entry](outage-usage-in-later-hour.md).
