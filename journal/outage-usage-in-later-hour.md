# Traffic of an outage counted in the hour in which the outage ended

**Found by** a model reviewer of the manual's caveats.

**How it showed.** When every controller was down at the end of an hour, all traffic of the outage was in the later hour. No packet was lost.

**Cause.** A node kept one sum for each tunnel, and the scheduler counted it in the hour in which it arrived.

**Fix.** A node keeps the sums of its current hour apart from earlier ones, and each report names its hour. A chunk has only one open hour, which 0.3.0 must be able to read.
So a scheduler that starts or resumes while the previous hour has not been ended first takes that hour's reports from every node (`UsageBacklog`), and asks for the later ones again.
Nodes' clocks decide only within that wait, so a wrong one misplaces at most the outage's traffic, as before.

| Rejected option | Why |
|---|---|
| Close a node's sums into reports at the end of the hour | A restore into an empty store drops unstored reports, and keeps open sums |
| Add a late report as another closed record | One more record could exceed the size limit of the chunk's transaction |
| Let each report open its own hour | Each switch needs a write of the chunk, for every node |

**Cost.** After such an outage, totals wait for the slowest node, for up to 10 s. Each load summary and report has one more field.

**Open.** An hour is final 5 minutes after its end, and a client may have exported it by then. Counts that arrive later either change a final hour or count in another one, so no fix keeps both promises
(`UsageTest.KnownIssueCountsTrafficOfAnOutageInAnHourThatIsFinal`). Sums that pass to a node's next owner also lose their hour.

**Tests.** `UsageTest.CountsTrafficOfAnOutageInItsOwnHour`, `SilentNodeDelaysTheHourAfterAnOutageOnlyUntilTheTimeout` and `TrafficOutboxTest.ReportsTheCurrentHourAfterAllEarlierOnes`.

An independent model tester of this fix found another open case. If no usage of the outage's hour is stored, the first report decides whether the scheduler waits for the others, and it may be of the later hour
(`UsageTest.KnownIssueCountsTrafficOfAnOutageInAnHourWithoutUsage`). Always waiting would fix it, and delay the totals of every scheduler that starts in an hour's first 4 minutes. That was not built.
