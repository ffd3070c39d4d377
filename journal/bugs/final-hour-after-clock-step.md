# A final hour of usage changed after a step of the clock

**Found by** an independent model tester of the core.

**How it showed.** Six minutes after the hour, the scheduler's clock went back by ten minutes. Later packets were added to the hour that had been listed as final.

**Cause.** Each chunk opened whatever hour the wall clock showed.

**Fix.** `UsageClock` selects the first hour, from the clock's, that is not closed. An hour is closed if it has no open account and a chunk has gone on from it to a later hour, or if it
precedes the open one. A successor derives the same from the store.

| Option | Verdict |
|---|---|
| Each chunk's hour only increases | A chunk that was idle still opens the final hour |
| The cluster's hour only increases | One step into next year would put a year of usage into one hour |
| Skip closed hours | Chosen. After a step forward and back, the rest of that hour counts in the next one |

The first version skipped every hour with records. A model tester of it showed that 5 s of a clock that was ahead then moved all of that later hour into the next.

Until ended hours were stored, a step back by over an hour could [add rows to an idle hour](usage-in-past-idle-hour.md), and then [change a final row](final-row-after-clock-step-from-idle-hour.md).

**Tests.** `UsageTest.ClockThatStepsBackReopensNoHour` and `FollowsAClockThatReturnsFromTheFuture`.
