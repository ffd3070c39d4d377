# A node that died 20 s after a zone cost 9 s

Open. **Found by** the first two runs of `zone_loss.yaml` at its full size, on the direct path. P1, P2 and P6 held, and nothing was renegotiated.

| Run | The zone | The node | Result |
|---|---|---|---|
| First. The host stole 1.1 cores, so it is void | 663 ms | 9,034 ms | One commitment had 96.9%, and 120 packets were lost outside an outage |
| Second, with `perf` on both controllers | 649 ms | 210 ms | Passed |

**Cause.** The zone's loss leaves about 40,000 tunnels without a standby, and two controllers. Each needs a new assignment, a placement, a copy of its keys and a steering update,
while 1,000 rekeys arrive each second. Both event loops were saturated for 25 s in the second run. In the first, the node died after 20 s, and standbys took over only 3,137 of its roughly 5,000 tunnels.
The others needed an acquire from those saturated controllers. Most returned after 6 s, and the last after 9 s, which is also the `seal_timeout`. That tunnel was not traced.

**Search for a local fix.** The profile of the 16 s after the zone's loss has no single large cost:

| Share of the event loop | Scheduler's controller | The other |
|---|---|---|
| Reconciling tunnels, of which rekeys are over half | 26% | 25% |
| Building and sending steering updates | 5% | 16% |
| Collecting usage | 14% | |
| The store's watch | 10% | 11% |
| Repairing assignments, or following them as the scheduler standby | 7% | 9% |

Deferring usage would gain a seventh on one controller, and was not built. Shards on several threads, or a priority for tunnels without a standby over rekeys, would remove the cause.
