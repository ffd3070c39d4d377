# After an eviction, both sides of a partition had a quorum

**Found by** an independent test of the [session quorums](../session-quorums.md).

**How it showed.** Two domains with two nodes each were separated, and one was evicted. The other then lost the store too. Both continued the IKE SAs, and 5 to 7 of 12 tunnels stayed dead after the repair.

**Cause.** The commit quorum needed most of the active nodes, which were two of two. The recovery quorum needed half of the expected nodes, which were the two evicted ones.
Reading showed two more ways to different counts. A drain during a partition removed the vote of a node on the other side, and a node that joined just after the cut got a vote.

**Fix.** Both quorums count the expected nodes. After a join or a drain, a recovery needs half of the earlier and half of the new nodes, until such a quorum has been heard. [Which nodes count](../session-quorums.md#which-nodes-count) has the alternative.

**Cost.** Without the store and most controllers, rekeys now also stop if half of the nodes were lost one after another. Forwarding and failovers that keep their counters use neither quorum.

**Tests.** In `QuorumTrackerTest`: `EvictedNodesCountInBothQuorums`, `NodesThatAreDrainedDuringAPartitionVoteUntilTheyAreForgotten` and `NodeThatJoinsRightAfterAPartitionDoesNotVote`.
`models/session_quorum.pml` has the earlier rules as `MUTANT_COMMIT_WITHOUT_EVICTED_NODES` and `MUTANT_RECOVERY_WITHOUT_DRAINED_NODES`.
