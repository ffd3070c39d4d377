# With nodes in two failure domains, nothing failed over without the store

**Found by** two independent tests. The enumeration of single faults then added the second and third case.

| How it showed | Cause | Fix |
|---|---|---|
| A node died while the store was down. Its tunnels stayed down. With a slow store they stopped for 7.8 s | The owner's witnesses were a node and a tie-breaker, and a seal quorum is both. Front ends polled only nodes | The witness node asks the tie-breakers on the ledger's channel, and relays their votes |
| One of the last two nodes, or the larger of two domains, died while the store was down | The poll needed the answers of most nodes | For an owner that has a tie-breaker, the answers of most tie-breakers suffice |
| A witness was paused and failed over while the store was down. The owner died later | Such a node answers rounds but no poll, and only a scheduler removed it from the directory | The directory names each node's owner, and an owner replaces a witness that it knows to have failed |

[The options](../reaching-a-seal-quorum.md) are in the journal.

**Cost.** Nothing without a fault. While a front end suspects such an owner, each poll costs its witness one datagram to each controller. The directory grows by 20 bytes a node.

**Tests.** `LongSingleFaultTest.NodeOfTwoDomainsFailsOverWithoutTheStore`, `LargerOfTwoDomainsFailsOverWithoutTheStore`,
`TwoDomainTest.OwnerFailsOverWithoutTheStoreAfterItsWitnessesHaveFailedOver` and `FailurePollerTest.TakesMostTieBreakersInPlaceOfMostNodes`. Each has a mutant.
On real processes the outage was 0.37 s without the store, and 0.4 s with a slow one.
