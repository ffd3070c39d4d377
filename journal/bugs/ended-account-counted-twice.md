# A deleted tunnel's usage counted twice

**Found by** a model developer, who read how a revived tunnel would continue its account.

**How it showed.** In the open hour, a deleted tunnel with 10 packets and a late report of 1 showed 21.

**Cause.** The reader summed a chunk's baseline record and its changes, and relied on an ended account having totals only among the changes. An account that
had ended before the baseline's write, and then grew, had totals in both. Closed hours were right.

**Fix.** An account among the changes supersedes the one in the baseline.

**Test.** `UsageTest.CountsOnceAnEndedAccountThatGrows`.
