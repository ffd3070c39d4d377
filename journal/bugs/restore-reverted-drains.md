# A restore reverted drains

**Found by** an independent model tester of the operator's tools.

**How it showed.** A drained node became active again. A lost node that the backup had as drained was forgotten, which freed its VNIs.

**Cause.** `node_settings` counted as configuration.

**Fix.** It stays with the other records of members.

**Test.** `RestorePlanTest.KeepsTheStoresDrains`.
