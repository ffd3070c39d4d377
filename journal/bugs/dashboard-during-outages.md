# The dashboard misled during outages

**Found by** an independent model tester of the API and the dashboard, each once.

| How it showed | Cause | Fix |
|---|---|---|
| A total outage was "Degraded" | Only `is_ready` was read | "Down" without a front end or an active node |
| A busy tunnel had 0 bit/s without a quorum | Totals that do not change counted as idle | Data that is out of date restarts the idle timeout |
| Rows of the old filter stayed under a new one | A failed refresh kept every row | It keeps them only for the same filter |
| The sign-in error outlived the outage | The sign-in was tried once | It is repeated every 2 s until a controller answers |
| Unready reasons were cut off | A limit of two lines | Twelve lines, and then a scroll bar |
| A group's name broke after each letter at 390 px | Its figures took the whole row | They have their own line |

**Tests.** The last three of `tests/test_dashboard.py`.
