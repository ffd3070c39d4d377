# Two witnesses that die at once cost a rekey

Open. **Found by** `chaos.yaml` on the direct path with seed 3872143525, which had 22 renegotiations. Its worst outage under P3 was 1.4 s, and P1, P2, P4, P5 and P6 held.

**Cause.** The fault "two nodes killed" hit two of the three witnesses of two other nodes. A set is retired by a commit to its own write quorum, which was gone. Both owners therefore rejoined,
their ledgers counted as lost, and their tunnels got new child SAs after 1.2 s. An earlier run on DPDK with 50 renegotiations kept no log, and may have had the same cause.

Release 0.4.0 passed this fault, because the scheduler replaced witnesses through the store. That is the trust in the store which [the named successor](../named-successor.md) removed.
P3 promises one machine at a time, but the scenario requires it for this fault too, and it was left unchanged.

| Option, none of them built | Why not |
|---|---|
| Let the living owner keep its counters with a new set | The two silent witnesses may only be cut off. They are a seal quorum, so a standby could use the same counters, against P1 |
| Five witnesses with quorums of three | It survives this fault, but needs six nodes, and a round takes 10 datagrams instead of 6 |

`test_tunnel_keeps_its_child_sa_if_two_witnesses_die_at_once` is expected to fail.
