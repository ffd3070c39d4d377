# Packets crossed tenants after the store returned to old disks

**Found by** an independent test. The manual admitted it.

**Symptom.** A tenant was deleted, its VNI passed to a new tenant, and the store returned to earlier disks. If both tenants had one name, or if every process restarted, the deleted tenant's device sent and received cleartext packets on that VNI.

**Cause.** Front ends remembered each VNI's last tenant by its name, and only in memory.

**Fix.** They compare the tenant's uid, which the publisher adds to each network, and keep the history in a file. The file can be older than the store, because a VNI may change tenants while a front end is stopped, and a false suspension is an outage. So the file also has the generation and the revision of its table:

| The first table has | Verdict |
|---|---|
| Another tenant's network, in the same generation | Blocked if it was created at or before the file's revision. In one history, the file would have it |
| The same in another generation, whose revisions may be of another store | Blocked |
| No network where the file has one | Lost if the store says that it may have lost writes. In another generation, lost once that generation ends. Otherwise deleted |

The store says so through its reservation of unused VNIs, which lasts until every known front end has had a table.

The first version relied on that indication alone, and an independent test crossed tenants in two ways. The empty store before a restore lacks it, and `cluster forget` ends it early.

**Rejected**, by argument.

- Treating the file like the state of a front end that has left its generation. A machine that returns after a month would suspend every reused VNI.
- A history mark in the file. etcd cannot check it after a compaction, and a mismatch would discard every SA.
- Writing on the control thread, before the table is applied. One slow `fsync` would silence every front end at once. So the file lags the table by one write.

**Cost.** One small write for each change of the networks, and a writable directory. Without one, the front end runs and logs an error. A front end that is down from a network's deletion until a restart of the store counts that network as lost, so its VNI's next tenant starts suspended.

**Tests.** `test_revived_network_is_suspended_if_its_vni_has_passed_to_a_tenant_of_the_same_name`, and `VniHistoryTest`.
