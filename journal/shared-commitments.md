# Shared commitments

## Problem

A retailer sends 8 Gbit/s over 900 tunnels during a sale, and does not know which stores will be busy. With commitments only on tunnels it would have to buy
the busiest store's rate 900 times. `retail_sale.yaml` committed 0.9 of its 8 Gbit/s.

## Design

- The shared rate is **added** to the tunnels' own. If it included them, idle tunnels would hold part of it, and the total could not fall anywhere.
- A share belongs to a tenant on a worker, not to a tunnel. Its tunnels draw on one bucket, so a shift within a worker needs no message, and a node's messages have at most one entry per tunnel.
- Workers reserve nothing for shares. Putting shares into each tunnel's reservation would have reused admission and repair, but every shift would then change
  fallbacks, which are stored. The pool's total holds them, and a failover is one more shift. Own commitments go first: shares are cut to the rest of the worker.

## Three divisions

`scheduler_benchmark --benchmark_filter=follow_shifts` runs the real scheduler on virtual time against a fluid model of the workers. Every worker is flooded, so the tenant
gets only its share, and no bucket saves a burst. It sends 8 Gbit/s over 900 tunnels in a pool of 24 Gbit/s. A cell is the median and the worst time, over 40 shifts,
until 99.9% is delivered.

| Nodes, pool | Busiest tunnel, of a worker | By tunnel count | In proportion to demand | Demand first, the rest to limited workers |
|---|---|---|---|---|
| 6, empty | 24% | Never | 0.40, 0.85 s | 0.40, 0.80 s |
| 6, empty, Zipf exponent 1.5 | 70% | Never | 0.80, 1.25 s | 0.70, 1.05 s |
| 6, full | 24% | Never | 0.55, 1.25 s | 0.55, 1.15 s |
| 6, full, one failed | 24% | Never | 0.65, 1.45 s | 0.65, 1.05 s |
| 12, full | 48% | Never | 1.05, 1.90 s | 1.05, 1.35 s |
| 12, full, one failed | 48% | Never | 1.15, 1.55 s | 1.15, 1.55 s |
| 20, empty | 80% | Never | 0.95, 1.70 s | 0.90, 1.15 s |
| 20, full | 80% | Never | 1.25, 1.60 s | 1.20, 1.80 s |
| 20, full, one failed | 80% | Never | 1.25, 1.75 s | 1.25, 1.95 s |

The last division is in use, [with a bound on that rest](bugs/limited-worker-took-all-spare-rate.md). The proportional one is the commit "Let a tenant's tunnels share a commitment and a peak rate". They differ little here, and the
proportional one is better in the last two rows. They differ more when demand is better hidden, as in the next section, and TCP hides demand too.

## Hidden demand

A worker that sheds asks the front ends to pass only 1.25 times what it forwards. So it cannot see the demand that it should report.

| Change | Worst time: 6 nodes, full | 20 nodes, empty | 20 nodes, full |
|---|---|---|---|
| Proportional | 2.45 s | 3.70 s | 3.55 s |
| The rest goes to limited workers | 1.15 s | 1.45 s | 2.85 s |
| And front ends pass twice the forwarded rate of a tenant with a share | 1.15 s | 1.15 s | 1.80 s |

## Moves

- Moving a tunnel only to a worker with room left two large tunnels together for good in a full pool (over 10 s). One of them now displaces smaller tunnels.
- A moving tunnel keeps its last demand for 600 ms. Letting a higher report replace it cut the median with 20 full nodes from 2.15 to 1.80 s.
- Wrong guess: since demand is hidden, count a shedding worker's tunnels 1.5 or 2 times. The guesses fitted nowhere, and a full pool made 180 to 970 moves per shift without settling.
- Wrong guess: keep moving tunnels after the rest fits. It doubled the moves and gained no time.

## Buckets

A bucket measured in time stays empty when its rate rises. A worker that had just got its share then shed at the next burst, and `tests/scenarios/shared_commitment.yaml`
delivered 95% in its one run. A change of rate now keeps the missing bytes, so the burst allowance moves with the rate, and the test delivers 100%. Without shares it delivers 24%.

## Demand at the total

One run of `scenarios/shared_commitment.yaml` delivered 98.4% in its worst second, while its generator stalled. Without a limited worker, the division then cut only the largest
shares when noise took the sum above the total, and spread the rest by tunnel count when it was below. So the busiest worker's mean share was below its mean demand. The
fluid model has no noise, and missed that. Both cases now follow the demands in proportion. The run was not traced, so this is its likely cause and not a proven one.

## Failovers

On 18 cores of a busy machine, the scenario then delivered 100%, 100% and 99.78% of 8 Gbit/s each way in the worst second. Three more runs delivered 100%, but the generator's
sockets dropped flood packets. In both runs below 99.9%, the dead node held a single tunnel, which the model rated at about a whole worker.

Fallbacks are chosen without the shares. So a large tunnel or a flood can fail over to a worker whose shares then do not fit, and they are cut until tunnels have moved. The checker
allows no time for that. The scheduler now divides at once when a node fails, but a run that killed the flooded node still delivered 98.9% in one second. Closing the gap
needs fallbacks that follow large shares, which costs a store write for each. That is not built.
