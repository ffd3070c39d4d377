# A clock that steps back from an idle hour changes a final usage row

**Found by** an independent model tester of [the fix for clock steps](final-hour-after-clock-step.md).

**How it shows.** Hour H has traffic and is listed as final, and H+1 is idle. The clock steps back from H+1 to H-1, packets flow, and the clock reaches H again.
The row of H grew from 48 to 98 packets. No packet counts twice.

**Cause.** `has_passed` takes the chunk's open hour as evidence, which the step overwrites, and records of a later hour, which an idle hour lacks.
The records then look like those of a clock that was briefly ahead. The first version of that fix skipped every hour with records, and by reading did not have this fault.

**Fix.** The store [records each hour that has ended](usage-in-past-idle-hour.md).

**Test.** `UsageTest.KeepsFinalRowAfterClockStepsBackFromAnIdleHour`.
