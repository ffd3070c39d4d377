# A clock that stepped back added usage to a past idle hour

**Found by** the model developer of [the fix for clock steps](final-hour-after-clock-step.md), by reading.

**How it showed.** The scheduler's clock stepped back by over an hour, into an idle hour, which got rows.

**Cause.** An idle hour left no record, so `UsageClock` could not tell that it was closed.

**Fix.** The scheduler stores each hour that it leaves for a later one, as ranges in `usage_baselines`, which release 0.3.0 ignores. That costs one
write an hour. Hours through which a clock ran while it was ahead are now closed in an idle cluster too. An hour at whose end no scheduler ran is not
stored: a step into it looks like the correction of a clock.

**Test.** `UsageTest.AddsNoRowToAPastIdleHourAfterClockStepsBack` and `SuccessorWhoseClockIsBehindAddsNoRowToAPastIdleHour`.

**Regression.** An independent model tester of this fix stepped the clock of an idle cluster ahead and back, and the rest of the true hour counted in the next one.
An idle hour that a step has left now ends only when the monotonic clock says that it would have (`UsageTest.CountsInTheCurrentHourAfterClockWasAhead`).

**An hour with traffic** was listed as final while the clock was ahead, and the rest of it still counted in the next one. With one clock, a wrong step ahead looks exactly like the correction
of a clock that was behind. So each load summary now has its node's time. While most nodes' clocks continue the scheduler's former time, `UsageClock` ignores a step of over a minute.
A successor does the same if the nodes' clocks are in the open hour. The median of all clocks was rejected, because nodes with wrong clocks would then move usage although the scheduler's is right.
The tests are `UsageTest.IgnoresAStepOfTheClockThatTheNodesDoNotFollow` and the two after it.

**Open.** If the nodes' clocks step too, nothing tells that from a correction (`KnownIssueCountsInAnHourThatWasFinalWhileEveryClockWasAhead`). Once the hour is final, either a final row changes or the hour is wrong.
