# A change of the bit rate distorts the packet rate

**Found by** an independent model tester, as a lead. A tunnel that went from 10 Mbit/s to 1 kbit/s and back had 10,000 packets/s in place of 2,500, and admission and quotas charged it for them.

**Cause.** An omitted packet rate changes in proportion, and is rounded up to a whole number. The next change multiplied that error.

**Fix.** A packet rate that is the default for its bit rate becomes the default for the new one. Any other still changes in proportion, as documented, and is never rounded down.

**Test.** `ApiServiceTest.DefaultPacketRateSurvivesAVeryLowBitRate`.
