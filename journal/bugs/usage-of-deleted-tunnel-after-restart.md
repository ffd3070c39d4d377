# A controller that starts after a deletion loses the tunnel's first counts

**Found by** the model developer of [the fix for takeovers](usage-of-deleted-tunnel-after-takeover.md), by reading.

**How it shows.** A tunnel is deleted before its first report is stored, and the scheduler passes to a controller that started after the deletion. The usage lacks that report.

**Cause.** A report has no names, and those of deleted tunnels are only in the controllers' memory.

**Fix.** The transaction that removes a tunnel's record writes its names to the table `deleted_tunnels`, which release 0.3.0 ignores. The scheduler deletes them
after it has seen them for 10 minutes. Names in the reports were rejected, because they would multiply the size of every report for the sake of a few.

**Cost.** One more key in each removal, and its later deletion.

**Limit.** A restore replaces that table, and stores no names of the tunnels that it removes itself.

**Tests.** `UsageTest.RestartedControllerCountsTheFirstReportOfADeletedTunnel` and `DiscardsTheNamesOfRemovedTunnelsAfterTheirRetention`.
