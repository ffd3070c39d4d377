# A node's restart leaves the pool without its reserve

**Found by** an independent model tester of capacity. Two domains of two nodes of 100 Mbit/s held tunnels of 70, 50 and 45. After one node's restart, the pool refused even 1 kbit/s while `is_ready` was true.

**Cause.** Repair looks at one tunnel at a time. The first one took its fallback to the node that had returned, where the larger one then no longer fitted, and nothing exchanged two fallbacks.

**Fix.** If a deficit remains although the pool's total suffices, a last pass takes the 32 largest tunnels of the workers that have one. Each may displace smaller fallbacks, or move
itself. A step is kept only if every displaced fallback fits elsewhere, so it never adds to a deficit.

That left 2 of 300 random pools of six nodes at up to 85% with a deficit, because only several changes together make room there. So a backtracking search follows, over
the 24 largest tunnels of up to 16 workers. It tries no move first, then one, up to four, and solves each failure domain's fallbacks separately. Its plan is stored only if it ends every deficit.
None of 7,500 random pools of four, six and eight nodes then kept a deficit. In 4,500 of them, only admission limited the commitments.

**Cost.** A tunnel may move once more after a failure. Packing is NP-hard, so the search ends after 300,000 steps. A pool in which it finds no arrangement refuses new tunnels, and says which node lacks what.

**Tests.** `LargeTunnelsGetTheirReserveBackWithTheNode` and `NearlyFullPoolOfLargeTunnelsGetsItsReserveBack` in `ReserveRecoveryTest`.
