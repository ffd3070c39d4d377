# An extra rate that has ended still passes the flood filter

**Found by** an independent model tester of capacity, by reading.

**Cause.** Front ends were told the shared packet rate with any `extra_rate` that was set. Admission frees that capacity when the period ends, so a flood could count as committed beside the tunnels that had since been admitted.

**Fix.** The rate counts until its end, as in admission. Each controller looks for ended ones every 10 s, and sends the tenant's tunnels again.

**Test.** `FrontendControlTest.ExtraRateCountsUntilItEnds`.
