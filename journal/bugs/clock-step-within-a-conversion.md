# A clock step within gRPC's conversion of a deadline

**Found by** a model's reading of this journal against the promises.

**Cause.** gRPC converts a deadline to the system clock, and the [interposed wait](../monotonic-waits.md) converts it back. A backward step in the microseconds between
them lengthened that wait by the step. It was never seen.

**Fix.** The wait cannot know the clock's earlier offset, so it lasts at most 1 s and then reports a spurious wake-up. Every caller of a condition variable allows for that, and converts
its deadline again.

**Cost.** One wake-up a second for a thread whose deadline is further away.

**Test.** `MonotonicWaitTest.LongWaitLetsTheCallerConvertItsDeadlineAgain`.
