# A restore into an empty store freed reserved VNIs

**Found by** an independent model tester of the operator's tools.

**How it showed.** A tenant was deleted while nodes and front ends were cut off, and then every store disk was lost. After the restore, another tenant
got the VNI, and 500 of 500 packets crossed.

**Cause.** A restore kept the store's expected members and retired VNIs, and never took the backup's.

**Fix.** A store with none of the backup's tenants and audit records gets them, before any other write. Adding them always would undo `cluster
forget`. The cost: after a restore onto other machines, the former ones count as lost until they are forgotten. Members that joined after the backup
remain unknown.

**Test.** `RestorePlanTest.AddsMembersAndRetiredVnisToAStoreThatStartedEmpty`.
