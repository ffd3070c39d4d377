# A repair or restore changed which tunnels are the oldest

**Found by** an independent model tester of the operator's tools.

**How it showed.** With 100 tunnels of one `peer_id`, about 20 of the 32 oldest devices were refused afterwards.

**Cause.** A tunnel's age is its `create_revision`, and both wrote tunnels in batches, by key.

**Fix.** A backup lists tunnels oldest first, and both write each tenant's n-th tunnel of a `peer_id` in the n-th round of transactions. That costs
one transaction for each tunnel of the largest such group. Earlier backups do not have the order.

An independent model tester of this fix showed that 20,000 tunnels in one group made the repair's command time out. So only the 256 oldest keep their order
(`TunnelRankerTest`).

**Test.** `test_repair_and_restore_keep_the_order_of_tunnels_with_one_peer_id`.
