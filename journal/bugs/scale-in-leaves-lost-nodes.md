# A scale-in leaves nodes that count as lost

**Found by** an independent model tester of the operator's tools. After a scale-in from 8 nodes to 3, four of the stopped ones stayed `failed` in `/v1/pool`. A lost node might still forward a deleted
network, so no VNI could pass to another tenant.

**Cause.** The roster expected every node that had a record and was not draining. The autoscaler removed the drain mark as soon as the node had left the pool, and two records could outlast it:

- That of the failed owner, until its ledger is sealed.
- A new one. A node that is marked failed asks to join again before the stop command reaches it, and that last report was admitted once the mark was gone.

**Fix.** The mark stays until the node has neither a record nor an entry in the roster, and the roster ignores joining owners, which have no tunnels. The first change alone failed the
test, which is how the second record was found. A stop command is now also repeated if the node still has a record after `start_timeout`.

**Cost.** None. An entry that an earlier scale-in left ends when that node runs again, or with `cluster forget`.

**Test.** `tests/test_scale_in.py`.
