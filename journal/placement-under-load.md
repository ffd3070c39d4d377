# Placement under measured load

## Problem

[Placement by commitments](placement-policy.md) balances what tunnels may send. At the daily peak they send five times
that, unevenly, and a node that starts in the morning receives no tunnel at all.

## Policies

`ipsecgw-replay --tunnels 15000 --days 1 --step-minutes 2`, with seeds 1 to 3. Each row changes one setting. Committed
traffic was delivered in full in every run.

| Policy | Mean nodes | Over the lower bound | Traffic above its worker's capacity | Moves |
|---|---|---|---|---|
| By load, target 85% | 60.2 to 60.5 | 1.11 | 0 | 5,145 to 5,396 |
| By load, `--target-utilization 0.75` | 67.4 to 67.9 | 1.25 | 0 | 4,879 to 5,263 |
| `--placement commitments` | 59.9 to 60.4 | 1.11 | 56% | 0 |

Placement by load at 85% is the default. A lower target was expected to save moves. It saves at most 6% of them, and
costs 12% more nodes. Placement by commitments stays as a switch for pools in which nothing may move by itself.

## What went wrong

- **Tunnels moved twice as often as needed.** A summary names only a worker's 64 busiest tunnels, and the others share the
  rest of its load. While moves were unfinished, that rest included the departing tunnels' traffic, so those that stayed
  looked busier and were moved too: 186 moves in a test that needs 94. While a node has moves, the rest is now only an
  upper bound.

## Front-end affinity

Preferring the nodes that already carry a group was considered and not built: one failover spreads a node's tunnels over
the pool, and the group's set of nodes would never shrink again. The preference is instead a function of the membership
alone: rendezvous hashing with a quota for each group. Its gain in batch size has not been measured.

## The resulting rules

Each choice compares up to 16 nodes from a random position in the pool, and tries every node before it refuses.

| Choice | Preference, in order |
|---|---|
| Worker | A node with room for the tunnel's load; a node of its front-end group; the domain with the fewest of the tenant's tunnels per node; the node with the lowest utilization, by commitments or load, whichever is higher; the same among that node's workers. |
| Fallback | Of eight candidate nodes, which are the same for all tunnels of the worker's node, the one that would inherit the least from the worker's domain. A node that would inherit over 1/16 of its capacity is replaced by a further one. The same among that node's workers. |

Front-end groups divide the nodes in proportion to their numbers of front ends, so that each front end sends large
batches to few nodes. It is only a preference, and applies when every group gets at least four nodes.

Twice a second each node reports the offered load of each worker and of its 64 busiest tunnels. Three levels follow from
`target_utilization`:

| Level | Default | Rule |
|---|---|---|
| Hot | 92.5% | A worker that is above it in two successive evaluations loses tunnels. |
| Fill limit | 88.75% | No rebalancing or scale-in takes a worker above it. |
| Target | 85% | A hot worker loses tunnels until it is here. |

The scheduler moves the smallest tunnel that removes the whole excess, or else the largest one, and repeats. A moved
tunnel then stays for ten evaluations. A tunnel that fills a worker by itself stays, and its neighbors leave. Load that
fits is never evened out.

## Loads of 400,000 tunnels

Each summary visited every tunnel of its node, to give each unnamed one an equal part of the remaining load. With 4,000 tunnels on a node that took 1,383 µs.
Those tunnels now share one total for each worker. A tunnel has a load of its own only while summaries name it or it moves, and takes its part along when it leaves.
A summary takes 56 µs, in one run of `scheduler_benchmark` for each version. The nodes' messages did not change: they already had a total and the 64 busiest tunnels of each worker.
