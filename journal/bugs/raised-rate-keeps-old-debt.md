# A tunnel stays silent after a very low peak rate is lifted

**Found by** an independent model tester of capacity: after an update from 1 kbit/s to 10 Mbit/s, the first packet passed 8.9 s later.

**Cause.** A bucket holds its debt as a time. One large packet at the old rate owed 11 s, and `TunnelMeters::set_rates` kept that time.

**Fix.** A higher rate now repays the same bytes, and so at once. That applies to the peak rate, the commitment and the failure budgets.

The first version also kept the bytes that a bucket lacked, so each raise filled it. Another independent model tester alternated two rates 40 times a second, and passed 20 Mbit/s
under a limit of 5. Credit now keeps its time, and so does an overdraft from before the previous change.

**Tests.** `RaisedRateRepaysTheDebtOfTheOldOneAtOnce` and `AlternatingPeakRatesPassNoMoreThanTheHigherOne` in `RateEnforcerTest`.
