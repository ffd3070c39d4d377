# A full store stopped each tunnel at its next rekey

**Found by** an independent model tester of the operator's tools.

**How it showed.** Networks were created until the store was full. A strongSwan's child SA then expired, and its tunnel lost every packet while it showed `up`. No critical alert applied.

**Cause.** A rekey is stored before its response, and the API could use the whole quota.

**Fix.** Each controller reads one member's used size and quota every second, from etcd's metrics, because its gRPC API has no quota. A copy of `quota_bytes` in the
controller's file could differ from the members'. Above 90%, the API refuses creations and changes of networks. Deletions, revocations, moves and sign-ins continue.
`IpsecgwStoreFull` is critical above 95%.

**Cost.** A tenth of the quota is not available for configuration.

**Second fix.** Other writes can still use up that tenth. But etcd's quota counts only the puts outside nested transactions, and a batch has just one: that of its slot.
While the alarm is raised, a controller nests that one too. It refuses every change of the configuration then, so the store grows only by usage, which is bounded, and by history, which etcd compacts.
So the database can exceed `quota_bytes`. Writes stall until a controller's next poll shows the alarm, and a change that it accepted before then is applied.

An independent model tester found that etcd 3.4.16 refuses the nested puts too, so the package requires 3.4.23.

**Regression.** Creations still failed for up to 3 s after `store repair`, which failed `test_full_quota_is_named_and_one_command_repairs_it` in one run.
The command now waits for a round of the controllers' polls, which is 6 s with three members.

**Tests.** `test_api_leaves_the_end_of_the_quota_to_tunnels` and `test_rekey_completes_in_a_full_store`.
