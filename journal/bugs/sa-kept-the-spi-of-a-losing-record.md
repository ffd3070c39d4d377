# An SA kept the inbound SPI of a record that had lost

**Found by** a false alarm of the simulator's ledger check, which assumed that an SA has one inbound SPI, and then by reading the node's code with that in mind.

**Cause.** An SA's ID is derived from its keys. If a proposal loses and IKE_AUTH is handled again, the keys are the same and the inbound SPI is new.
A worker installs its first candidate record at once, and matched the selected record's SAs to it by ID alone. It then dropped the device's packets as `unknown_spi` until the next rekey.

**Fix.** An SA without counters is replaced if its SPI differs. One with counters stays, because a replacement would start its keys at zero.

**Test.** `SaHasTheSpiOfTheSelectedRecordAndNotOfAnEarlierCandidate`.
