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

## Open: usage during an outage counts in a later hour

Usage counts in the hour in which the scheduler receives it. After an outage of every controller or of the store that spans the end of an hour, the traffic of the
outage is all in the later hour. No packet is lost. Reports could carry their hour, but an hour is final 5 minutes after its end, so after a longer outage
they would change a final hour. `UsageTest.KnownIssueCountsTrafficOfAnOutageInItsOwnHour` shows it.

So for an outage that outlasts those 5 minutes, no fix keeps both promises: the counts reach the store only when their hour is final. For a shorter one, a fix is possible, and was not tried.
Nodes would have to split their sums by their own clocks, and each chunk would need two open hours, which release 0.3.0 cannot read.
