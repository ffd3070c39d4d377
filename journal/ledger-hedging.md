# What the ledger costs, and hedging

## Problem

The ledger should take under 10% of a node's CPU time at peak. `counter-ledger.md` estimated 6% of a core for its
datagrams, and named hedging as the next step.

## Method

Outbound packets need no rounds, so the same load with `inbound_percent=0` is the same pool without the ledger. The
difference also contains the one extra copy of an inbound packet and its VXLAN header, so it is an upper bound.

Four nodes, two AF_XDP front ends and 2,000 tunnels of `mixed`, in three alternating runs of 2 s. Peak and night ran at
the same time on the two halves of an otherwise idle 32-vCPU VM. Its host delayed the vCPUs in the second run.

| Load | Variant | Node cores | p50 delay, µs | p99 delay, µs |
|---|---|---|---|---|
| 550 kpps | **All witnesses** | 1.90, 2.03, 2.00 | 939, 1,019, 991 | 1,839, 2,039, 1,959 |
| | Hedging | 1.87, 1.95, 1.96 | 971, 1,319, 1,039 | 1,967, 5,215, 2,319 |
| | No rounds | 1.30, 1.20, 1.32 | 707, 1,303, 739 | 1,215, 20,351, 1,383 |
| 110 kpps | **All witnesses** | 1.69, 1.67, 1.64 | 811, 791, 819 | 1,663, 1,759, 1,655 |
| | Hedging | 1.58, 1.60, 1.59 | 767, 899, 795 | 1,719, 3,055, 1,871 |
| | No rounds | 1.15, 1.04, 1.26 | 547, 631, 571 | 1,207, 3,615, 1,279 |

The ledger takes 0.15 to 0.21 of a core on each node at peak, and 0.10 to 0.16 at night. That is a third of these nodes'
time, and would still be a sixth of a saturated worker's: **the goal is missed**. The estimate left out the wake-ups.
Five times the load raised the cost by about a quarter, so it is paid by the round and not by the packet: at most 2,000
rounds a second at about 85 µs. Under 10% therefore needs a `ledger_interval` near 1 ms, and the p99 delay has no room for
another 0.5 ms.

## Hedging

A round goes to the two witnesses that lag the least. The third gets the rounds that stand in for heartbeats, every
checkpoint, and every round while a set is proposed. The existing resend timer is the hedge, and after a resend all three
get every round for 200 ms. A dead witness lags the most, so it costs one timeout. To the protocol an omitted datagram is a
lost one, so no rule changes, and the seeded property tests run in both modes.

It was expected to save a third of the ledger's cost, and saved 2 to 7% of the nodes' time, or 0 to 2% of the gateway's.
The likely reason is that the third witness's thread wakes up for its own packets anyway. A round now waits for the slower
of two answers, not the second of three, and p99 was worse in all six pairs. **All witnesses remain the default**, and
`ledger_hedging` is a switch.

## Hedging at the next round

The resend timer is at least 2 ms, which is the whole delay limit. Now a round that is still outstanding when the next one
is due goes to the third witness too. At 1 Mpps hedging then saved 2 to 4% of the nodes' time in three pairs of runs. Its p99
was 2.8, 2.1 and 2.1 ms against 2.4, 2.1 and 1.7, with more steal time in the first and third. It stays off by default.

## Deleted

No operator would trade the p99 delay for 2% of the gateway's CPU time, and the switch doubled the ledger's property tests.
Commit 600c46a still has it, as does release 0.2.0, whose `node` benchmark ran with it. Role files may keep the field, which has
no effect.
