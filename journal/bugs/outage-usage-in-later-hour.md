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
(`UsageTest.KnownIssueCountsTrafficOfAnOutageInAnHourThatIsFinal`).

Sums also lose their hour when a node carries them into a new cluster generation, after a restore or a repair that discards every SA. Keeping the hour on the node would not suffice:
the new scheduler starts without node records, so it has no owners to wait for, and the first later report ends the hour. Waiting for each node of the roster by name was not built.

**Tests.** `UsageTest.CountsTrafficOfAnOutageInItsOwnHour`, `SilentNodeDelaysTheHourAfterAnOutageOnlyUntilTheTimeout` and `TrafficOutboxTest.ReportsTheCurrentHourAfterAllEarlierOnes`.

## An hour without stored usage

**Found by** an independent model tester of this fix. One of four tunnels carried the hour's first packets during the outage, and they counted in the later hour.

**Cause.** Without stored usage of the previous hour, the first report decided whether the scheduler waited for the others, and that report could be of the later hour.

**Fix.** The scheduler waits whenever it starts or resumes while the previous hour has not been ended. That includes a new cluster in an hour's first 4 minutes, so two things keep it unaffected:
the wait begins with the first load summary instead of the first report, and the previous hour is selected, and later stored as ended, only if a report of it arrives.

**Cost.** The wait of up to 10 s for a silent node now also follows an outage in an idle hour.
If every node has traffic at the scheduler's start, the last one's report is stored before the others repeat theirs: 62 writes for 60,000 tunnels, where the budget of a pass is 60.
`TrafficBudgetTest` therefore allows 62 in that state, and still 60 after the wait. Its limits on bytes and time are the same in both.
Refusing the last report too met the budget, but delayed the first totals of every small cluster, and was undone.

**Tests.** `UsageTest.CountsTrafficOfAnOutageInAnHourWithoutUsage` and `NodeThatWasIdleAtTheSchedulersStartDelaysNoReport`. The tester's case on real processes passed in three of three runs.
