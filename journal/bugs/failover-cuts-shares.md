# A failover cuts the shares on the fallback

**Found by** the scenario `shared_commitment`, which delivered 98.9% and 99.78% in the second of a node's death.

**Cause.** Fallbacks reserve tunnels' own commitments, but not their shares. The shares on a fallback are cut until tunnels have moved.

**First attempt.** After each division, up to 16 tunnels whose fallback could not carry their shares got the fallback with the most room. The fluid model then failed each node in turn, in four
pools with room and one that was full, with 300 tunnels at 95% of the commitment:

| Fallbacks that follow | Failovers below 99.9%, of 114 with room | Of 24 in the full pool | Worst second | Store writes for each shift, full pool |
|---|---|---|---|---|
| None | 17 | 0 | 99.38% | 18 |
| Every share | 3 | 11 | 98.70% | 113 |
| Shares above 10% of a worker | 5 | 1 | 98.90% | 19 |
| Shares above 25% | 12 | 0 | 99.56% | 18 |

No variant ended the loss, and those that helped most made the full pool worse, so none was kept.

**Fix.** After each division, the scheduler computes what each worker would carry after the loss of each failure domain, with shares. It gives the largest tunnels of an overloaded fallback others that have room,
but only if that domain's loss then overloads no worker at all. The fluid model failed each node in turn, for four distributions of the same kind of demand:

| Nodes of 1 Gbit/s | Commitment, Gbit/s | Failovers | Below 99.9%, before | After | Worst second, before | After | Changed assignments for each shift, before | After |
|---|---|---|---|---|---|---|---|---|
| 4 | 1.5 | 16 | 0 | 0 | 100% | 100% | 0 | 0 |
| 4 | 2.2 | 16 | 8 | 0 | 99.26% | 100% | 0 | 17 |
| 8 | 3 | 32 | 1 | 0 | 99.83% | 100% | 0 | 7 |
| 8 | 4.5 | 32 | 12 | 4 | 99.38% | 99.75% | 0 | 8 |
| 14 | 6 | 56 | 8 | 4 | 99.69% | 99.69% | 6 | 15 |
| 4, full | 2.65 | 16 | 15 | 2 | 98.91% | 99.57% | 0 | 26 |
| 7, full | 5.6 | 28 | 27 | 10 | 99.25% | 99.12% | 18 | 82 |

**Cost.** Those store writes, of at most 63 assignments in each division. A new fallback also gets a copy of the tunnel's keys.

**Still open.** If no worker has room for a large share, only moves make it, and those follow the failover. Keeping a worker empty for each large share would take moves at every shift, and a reserve for shares in admission.

**Tests.** `FailoverKeepsTheShareOfATunnelOnTheFirstFallback` and `KnownIssueFailoverCutsSharesIfNoWorkerHasRoom` in `ShareFailoverTest`.
