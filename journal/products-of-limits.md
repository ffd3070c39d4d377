# Work that grows as a product of limits

## Problem

A tenant may have 1,000 tunnels and 10,000 routes. Each tunnel's command carried the network, each hosted tunnel built its
own table on the packet thread, and each IKE step derived the selectors from all routes. One route change was therefore ten
million route copies, ahead of heartbeats and failovers.

## The limits, in pairs

| Product | Where | Now |
|---|---|---|
| 1,000 tunnels × 10,000 routes | Commands, and the tables of hosted tunnels | The spec names a table, which the node's agent fetches and builds once |
| 400 nodes × routes, for each change | New with the fetch | Only changed prefixes, serialized once and paced by tenant |
| Tunnels × routes | Selectors, in every IKE step | Derived once per change. A change that keeps them runs no IKE step |
| Tunnels × changes of a network, endpoint or tenant | The shard's ready queue | `TenantPacedQueue`, which also merges successive changes |
| 256 tunnels in a batch × 1,024 selectors | The shard's ready queue | Batches end after 4 ms, and tenants take turns |
| 32 commands in an iteration × selectors | Worker | Selectors count toward the iteration's limit |
| 512 entries × routes, or × 64 remote prefixes | A steering update. 110 full networks exceed the largest envelope | An update ends after 1,024 of each, so networks cannot starve tunnels |
| ARP requests × routes | Three linear searches on the packet thread | Sorted arrays, built on the control thread |
| 16 pools × tunnels × remote prefixes, and × routes | The check of an endpoint | A search in the existing ordered indexes |
| 10,000 users × users | Uniqueness of `certificate_id` | An index |
| 2,048 waiting sign-ins × 12,000 revoked certificates | A copy of the trust policy for each | One copy per tenant and revision |
| 48 concurrent requests × 600 KB × 10 repeats a second | From the API to the scheduler | The interval grows with the size |

Two that were suspected are not products. A revocation list is verified once, at its upload, and each session then costs one
binary search. Verified identities are sorted too. Sessions are tunnels, and count toward their quota.

## Options for the route tables

Only the last was built.

| Option | Verdict |
|---|---|
| One copy of the network in each message | Every resend and every batch repeats 600 KB |
| The controller tracks what each node has | A second protocol of acknowledgements, which a takeover or an expired cache makes wrong |
| Nodes subscribe to networks | No work per tunnel, but periodic traffic in an idle pool, and a publisher to choose and replace |
| The spec names a version, and the node asks the sender for what it lacks | The shard's resends already repeat the request. A change still costs one small command per tunnel |

Up to 8 routes stay in the spec, so the usual failover has no further round trip. Nodes of 0.2.0 get every route that way.

A controller that lists changes must have seen each one. A lazy comparison at the time of a request is wrong: after A, B, A it
finds no change, while the node may have B from another controller. A snapshot of the store can hide the same, so it resets the history.

## Measurements

`tests/test_large_tenant.py`: 5 calibrated nodes on 16 cores. One tenant is at its limits with unconnected tunnels, and sends
changes on 48 connections. Another has 1,000 connected tunnels in 63 networks, which an operator changes without a pause.
50 other tenants send 10,000 packets/s.

| | 0.2.0 (1 run) | Now (3 runs) |
|---|---|---|
| p99 delay of the others | 180 ms | 1.8, 2.7, 1.7 ms |
| Lost packets, false evictions | 0, 0 | 0, 0 |
| Cores of the nodes | 5.0 | 1.6, 1.6, 1.7 |
| API | Some changes time out | None does |
| Worst outage at a node's death | Not reached | 272, 317, 308 ms |

The changes were not measured one by one. With the shared tables, the paced fan-outs and the bounded updates, the test already
passed on quiet cores (1.2 ms, 370 ms). On a busy host it then failed with timeouts of the API, which the list above had not
predicted. A profile of the controllers showed 42% of their time in copying, parsing and freeing repeated requests, and 9% in
the check of an endpoint. The repeats came every 100 ms, so a slow scheduler got more work.

In one run each, the controllers grew to 0.9-1.0 GB with 0.2.0 and to 0.26-0.45 GB now, while about 47 networks grew to 10,000 routes.

## One tenant at every limit

The test now has one tenant, with 1,000 connected tunnels of 319 selectors each, 1,024 laptops and inbound traffic. Eight tunnels have three IKE SAs
with 100 child SAs and 1,024 selectors each. All 1,000 would take about two hours to connect, because their writes are paced.

The other tenants lost no packet. But the scheduler lost its lease, and the tenant's changes timed out.

| Change | Effect |
|---|---|
| Narrowing compares selectors as integers first. It had been 24% of the event loop | Its gain was not measured. The lease was still lost, also on quiet cores |
| After a low-priority task that overran its slice, its queue waits as long. The watch had got one event for each update of 10,000 routes | The lease stayed in two of two runs |

Those runs had 18 quiet cores and two of the eight full tunnels. The p99 delay was 6.4 and 4.1 ms, and the outage 337 and 519 ms.
With all eight, on 32 cores with a load average of about 90, the lease was still lost and changes timed out.

After the work for [a large transit network](bugs/large-transit-network-delays-failover.md), the test passed in its one run with all eight, on 20 cores at a load average of about 90.
No change timed out, and the other tenants stayed within every limit of the test. Which change removed the timeouts was not examined.

## What remains

- A network is one record, so a single route change rewrites and parses all of it. The API's rate limit charges those bytes.
- A packet is matched against a tunnel's selectors one by one, up to 1,024 for each IKE SA.
- That tenant keeps each controller's event loop busy. Only the first step of a fan-out is paced, and not the writes and commands that follow it.

## The resulting bounds

| Work | Bound |
|---|---|
| Tunnels that are ready for a step | Tenants take turns, in batches of at most 4 ms |
| A change of a network, endpoint or tenant reaches its tunnels | For each tenant, 4,000 tunnels a second and a fifth of the event loop, behind other work |
| More than 8 routes reach a node | The node fetches them once for all its tunnels, and later only their changes. A controller sends each tenant at most 100 MB/s |
| A steering update | It ends after 1,024 routes, and after 1,024 remote prefixes |
