# A takeover lost the usage of a deleted tunnel

**Found by** a model reviewer of the manual, which admitted it.

**How it showed.** If a tunnel or session was deleted before its first report was stored, and the scheduler then failed, the successor received the report and ignored it.

**Cause.** A report has no names, and only the scheduler remembered those of deleted tunnels.

**Fix.** Every controller remembers them for 10 minutes (`DeletedTunnels`). That costs one small record in each controller for each deleted tunnel.
A successor that started after the deletion [still lacks them](usage-of-deleted-tunnel-after-restart.md), which takes the failure of two controllers.

The manual's other loss, the last 3 s of a node that dies, is what the promise states. Counts exist only in the node's memory until they are stored.

**Test.** `UsageTest.SuccessorCountsTheFirstReportOfADeletedTunnel`.
