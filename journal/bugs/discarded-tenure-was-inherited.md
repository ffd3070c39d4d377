# A discarded tenure was inherited, and no later SA could start

**Found by** a design review, and confirmed by a unit test.

**Cause.** A worker marks a tenure that it discards with the highest deletion watermark, until a checkpoint removes the entry up to 5 s later. Only a takeover checked for that value.
If the worker died in those seconds, an ordinary acquire inherited the watermark. No SA has a higher serial number, so each new child SA was lost and rekeyed, without end.

**Fix.** The value is decoded where a sealed entry becomes a `TenureRecord`, and yields an absent record, as it does after the checkpoint. No other code can see it.

**Test.** `SessionCommitTest.DiscardedTenurePassesNothingOn`.
