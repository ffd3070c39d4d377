# A repair from a stale disk freed the VNIs of networks that it lacked

**Found by** the model developer of the same fix for restores, by reading. An independent model tester of the store then passed 200 packets each way between two tenants.

**How it shows.** The remaining disk lacks a network that a cut-off node still forwards. The next tenant with that VNI would get its packets.

**Cause.** Only the VNIs of networks that the store knows were reserved for lost members.

**Fix.** A repair from a minority of the disks reserves every unused VNI, as a restore into an empty store does. So does a controller that detects a rollback.

**Cost.** No network can be created until each lost node and front end has returned or is forgotten.

**Test.** `test_store_that_lost_writes_reserves_vnis_for_a_lost_node`.
