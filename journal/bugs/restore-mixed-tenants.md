# A restore mixed tenants

**Found by** an independent model tester of the operator's tools.

## How it showed

- `acme` was deleted after the backup, and its VNI went to `other`. After `--revive tunnels`, acme's old device decrypted a packet from other's VTEP.
- Another customer got the name `acme`. The first customer's network came back, and trusted the second customer's authority.
- A verified identity that had passed to another tenant came back, so two tenants had it.
- A plain restore reopened a deleted endpoint, and listed laptop sessions that had ended.

## Cause

The restore read only four tables of the store, matched tenants by name, and checked nothing across the merged records.

## Fix

The restore is now a pure plan (`plan_restore`) over both sides' whole state.

- A tenant has a random uid. Records of 0.3.0 and 0.2.0 have none, so a `delete_tenant` in the store's audit log that is later than the backup's last one
  tells them apart. A tunnel with the same uid on both sides proves the same tenant. A log that may have lost the deletion [proves nothing](restore-confuses-tenants-without-uids.md).
- A VNI, a verified identity, or a `peer_id` with its key that another tenant has now refuses the restore, whatever `--revive` says.
- A member that is cut off forwards through a restore. So the store's expected members and [retired VNIs](vni-reuse-during-partition.md) stay, the restore
  retires the VNI of each network that it removes, and it is refused for a VNI that may be retired by another tenant. A lost member therefore stays lost.
- A deleted endpoint counts as a deleted tunnel does. Sessions are not restored.

| Option for a VNI that is now another tenant's | Verdict |
|---|---|
| Restore everything else | The restore deletes the other tenant's network, so its repeat would see no conflict and bring the VNI back |
| Let `--revive all` override | That option is about credentials. The other tenant's VTEPs still send in the VNI |
| Refuse before the first write | Chosen. The operator deletes the network, as for any reuse of a VNI |

etcd's `create_revision` was the first idea for old tenants. It compares only within a generation, and the restore's first write ends that.

Every decision must survive an interruption, because the repeat reads what the first attempt wrote. So deletions come first, then tenants, then their
resources. A revived tenant without a uid gets one that follows from the backup. Duplicates within the backup are accepted, or the second half would conflict with the first.
If a change between the first check and the fence causes a refusal, the restore ends the fence again, so that the API can resolve it.

A model tester of this fix found that a refusal could be permanent: with a damaged cluster record no controller starts, so nobody could delete the network.
A refused restore now still replaces that record, under a new generation (`test_refused_restore_replaces_a_damaged_cluster_record`).

**Cost:** a restore reads the store's history twice, and an operator may have to delete a network or an identity before it.

## Tests

`RestorePlanTest` and `ReplacedTenantTest`, which also repeat each restore after every prefix of its writes,
`test_restore_gives_no_tenant_what_is_now_anothers` and `test_restore_reserves_the_vni_of_a_removed_network`.
