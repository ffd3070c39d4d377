# A network that replaced a damaged record had no RADIUS

**Found by** an independent test of the operator's tools.

**How it showed.** After the documented repair of a damaged network record, every RADIUS sign-in failed until the endpoint was updated.

**Cause.** The network's `service_address` and `service_peers` are copies that only a change of the endpoint wrote.

**Fix.** A network's creation copies them from the tenant's endpoint of that VNI.

**Cost.** None.

**Tests.** `RemoteAccessTest.NetworkThatReplacesADamagedRecordHasTheServiceAddress`.
