# Members that a repair gave up replaced the repaired store

**Found by** an independent model tester of the operator's tools, in release 0.3.0.

**How it showed.** Two members were given up with `store repair --lost`, and later started with their old disks while the third restarted. 20 of 20 later
tenants were gone, and a deleted token worked. With one such disk, no quorum formed.

**Cause.** A repair makes a new etcd cluster, whose terms and indexes start again. The start compared log positions without a cluster ID, so the abandoned logs won.

## Fix

- Each member reports the cluster ID of its log, and only logs of one cluster are compared.
- A repair records the IDs that it replaces, in the data directory and in the store, from which each joining member takes them. A disk of a replaced
  cluster has no vote, and a member of the repaired store refuses to join that cluster. For a repair by 0.3.0, the ID comes from the data that it left in `rebuild/`.
- A new store gets a random cluster token. etcd otherwise derives the same ID for every store on the same addresses.
- Between clusters with no such record, the members wait for `store repair --lost`. A majority does not decide, because it can consist of old disks.
  A member that joins an unrelated cluster keeps its data in `cluster-ID/`.
- Controllers and the `store` commands ask every member for the replaced IDs, and refuse each answer of such a cluster. The first version checked only at a member's
  start. A second model tester paused two members during the repair. They resumed with a quorum, and a backup and a restarted controller used their old store.

While no member of the repaired store answers, a controller that starts cannot learn of the repair, and uses members that were given up but never restarted.
No fix is possible for that. Let members A and B be paused, and later resume while C is down. In one history C has crashed, and in the other it was repaired without them and has then crashed.
Nothing reached A or B meanwhile, and a controller has no disk, so those three have the same state and get the same messages from the store in both. In the first, A and B are the
store's quorum and must serve. Nodes may remember the new generation, but it is random, and they may have restarted too. Only stopping A and B separates the histories
(`test_lost_members_that_resume_are_not_used_while_repaired_store_is_down`, expected to fail).

**Cost.** Each controller sends each member one more read a second, and starts up to 0.5 s later if a member is silent. New fields in the members' status. A member of 0.3.0 reports no ID, so the rules hold once every member is upgraded.

**Tests.** `test_lost_members_do_not_replace_repaired_store`, `test_lost_members_that_resume_are_not_used`, `test_disk_of_earlier_store_does_not_replace_new_store`, `StartPlanTest`.
