# `is_ready` counted members that did no work

**Found by** two independent model testers, of the operator's tools and of clients' records.

| Symptom | Cause | Fix |
|---|---|---|
| A script that followed "Restart in turn" stopped the second front end while the first was still starting. All traffic stopped for 0.7 to 1.6 s | A process counted as live for 2 s after its exit | The close of a front end's or controller's last connection ends its liveness |
| `is_ready` stayed true while a front end was withdrawn for a failed link, and while both reached no node | Only its control connection counted | Each status says whether it could take over traffic. If not, it is `withdrawn`, and the cluster is neither operational nor ready |
| `is_ready` flapped to true while one controller had no store | Any message showed liveness, and such a controller stops only its heartbeats | Only heartbeats count for a controller, and only statuses for a front end |
| The shards of all controllers summed to about 345, and the schedulers to 2 | A controller learns of a lost lease only from the store | Both metrics are 0 after 5 s without the store. That outlasts an election, in which the leases stay |

A front end reports itself ready two heartbeats after it is, because its siblings hand over traffic only once they have read that from a probe.

Counting the loss of its routers from the start kept a relay cluster unready until BIRD ran, which starts after the front end. Counting it only once they had been reached missed a front end
that starts with a dead outside link. A front end now sends an empty datagram to an unresolved router, which makes the kernel resolve it without BIRD or a privilege
(`test_frontend_that_starts_without_a_router_is_not_ready_and_adds_no_capacity`).

**Cost.** `cluster up` and `is_ready` wait those two heartbeats longer. A front end of release 0.3.0 always counts as ready.

**Tests.** `tests/test_readiness.py`, `test_keepalived_moves_addresses_until_the_repair`, `test_relay_nodes_avoid_a_frontend_without_a_router`, and `ApiServiceTest.ClusterIsReadyOnlyWhileItsRecordedMembersReport`,
whose members now send real statuses instead of empty messages.
