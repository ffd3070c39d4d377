# A damaged network let its tenant be deleted

**Found by** an independent model tester of limits and damaged records.

**How it showed.** A network's record was damaged while no controller ran. Its tenant could then be deleted, and a token of the next tenant of that name
exported the first one's pre-shared key.

**Cause.** The deletion looked only for networks, because tunnels, endpoints and users each need one. The substitute of a damaged network has no tenant.

**Fix.** The deletion looks for each of them. The same substitute also let any tenant take the VNI at once, if no tunnel or endpoint was left, although a
member that was cut off could still forward it. A creation now first deletes such a network and [retires its VNI](vni-reuse-during-partition.md).

**Cost.** While a member is lost, the former tenant cannot create that network again either, because nothing shows that it was the former one.

**Tests.** `DamagedConfigurationTest.TenantOfADamagedNetworkIsDeletedOnlyAfterItsResources` and `RetiredVnisTest.DamagedNetworkReservesTheVniUntilTheRelease`.
