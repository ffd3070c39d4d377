# A move from a node with a slower way out reorders packets (open)

**Found by** a model's review of the simulated moves in [node-transfer.md](../node-transfer.md).

**How it shows.** On the direct path, the target's packets overtake those that are still on the source's way out, and a peer with a window of 32 drops the late ones.
That breaks P4 once the difference exceeds about 2 ms, which is 0.1% of the 2 s over which a move is judged. The differences of up to 1 ms in that table do not.

**Why it is open.** ESP has no acknowledgement, so no node can learn when its last packet has arrived. The relay keeps the order, because both nodes send through one front end.

**Attempt.** A build whose source waited 4 ms before each release passed the test below. It only moves the limit to 6 ms, and every move pays for it:

| | Without the wait | With it |
|---|---|---|
| Pause in `MovesBetweenNodesAndWorkersWithoutLossOrReordering` | Within its limit of 0.35 ms | 4.15 ms |
| `fast_move` on the direct path, three alternating runs on a quiet host | P4 held | P4 held |
| Its worst 100 ms in three more, on a busy host | 80.8%, 93.0%, 94.4% | 78.9%, 87.0%, 87.4% |

So it breaks P4's throughput on equal paths in order to keep P4's loss on unequal ones, and was not kept. No wait covers a difference of over 12 ms within P4.

**Test.** `DirectPathTest.KnownIssueMoveFromANodeWithASlowerWayOutLosesUnderOnePerMille`, with a difference of 5 ms.
