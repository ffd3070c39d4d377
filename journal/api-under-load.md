# API work on the controllers' event loop

## Problem

A page of 1,000 tunnels was built in one task of the loop that also sends heartbeats and runs failovers, and all requests
that waited for one read of the store resumed together. Listings of 60,000 tunnels caused false evictions.

## Options

1. A second copy of the store on an API thread. It doubles a controller's memory and its cost for each store update. Not built.
2. Shorter pages. Many clients still add up, and a client that reads one default page would silently miss items. Not built.
3. Steps of 8 KiB or 256 names through the low-priority queue, with request bodies parsed on the HTTP thread (chosen).

With 48 clients that list without pause, a failover of 2,000 tunnels took 0.499, 0.532 and 0.518 s, against 0.481, 0.483 and
0.493 s in the alternating idle runs, with no false eviction.

## What remains slow

- A page of 1,000 whole tunnels takes 29 ms. Its profile is flat: string escaping, the largest part, has 15%. Selecting two fields
  takes it to 6 ms, and `tunnel list` from 4.8 s (as JSON) to 1.1 s.
- A filter that matches nothing visits every tunnel, at 1.4 us each. Ending a page after a fixed number of names would meet the goal
  of 10 ms, but with empty pages that are not the last, and with no gain for the whole query. An index by state would cost work in
  every failover.
- `apply` of 120,000 resources spent 2.9 s in yaml-cpp, 2.0 s in the validation pass, 2.5 s on tenants and networks, and 11 s on tunnels.
  In that last phase every controller used a full core, since each tunnel is also placed. So a faster YAML parser was not tried.
- Every request waits for one linearizable read, which is most of the 2.4 ms of a small read. Changes used to skip it within 50 ms of
  the last one, but that would let a revoked token through.

## Response times of release 0.2.0

`PYTHONPATH=tests python3 -m bench.api_latency` times each operation and client command. These figures are from a local cluster
of 40 nodes and 3 controllers on 16 cores of a busy machine, with one client, no connected device and two tunnels for each tenant.
They omit remote access. The goals are a p99 of 10 ms for a read and 50 ms for a change. Large pages and scans miss the first.

| p99 of 300 calls, worst operation of the row | 10 tunnels | 60,000 tunnels |
|---|---|---|
| Read a resource, one tenant's list, the nodes or the cluster | 6.2 ms | 5.8 ms |
| Create, update or delete | 10.6 ms | 13.0 ms |
| Move a tunnel, until it runs on the target | 16 ms | 22 ms |
| Start a drain (worst of 3) | 16 ms | 19 ms |
| A page of 100 tunnels, or of 1,000 with two `fields` | 4.0 ms | 8.7 ms |
| A page of 1,000 tenants or audit entries | 8.3 ms | 9.8 ms |
| A page of 1,000 networks | 3.6 ms | 12 ms |
| A page of 1,000 tunnels | 4.3 ms | 35 ms |
| 100 tunnels of one node; a `search` or audit filter without a match | 4.1 ms | 17 ms |
| A `state` filter without a match | 3.5 ms | 113 ms |

| Command, worst of 3 runs | 10 tunnels | 60,000 tunnels |
|---|---|---|
| Any command on one resource or one tenant | 0.06 s | 0.07 s |
| `tenant list`, `network list`, `tunnel list` | 0.05 s | 0.35 s, 0.57 s, 1.1 s |
| `tunnel list --output json` | 0.05 s | 4.9 s |
| `export --secrets` | 0.05 s | 4.5 s |
| `apply` to an empty cluster | 0.09 s (one run) | 25 s (the others: 19 s) |
| `apply` again, which changes nothing | 0.06 s | 7.2 s |
| `node drain`, `store backup` | 0.16 s, 0.11 s | 0.49 s, 1.3 s |

### Dashboard

With 400 nodes and traffic on 60,000 tunnels (`scenarios/dashboard.yaml`), from `tests/dashboard_latency.py`. Each of two
clusters gave 10 samples:

| Action | Medians | Worst |
|---|---|---|
| Load the pool view | 296 and 377 ms | 468 ms |
| Load the list of tunnels | 188 and 296 ms | 332 ms |
| Load a tunnel's page | 180 and 257 ms | 318 ms |
| A search that scans every name, with the 100 ms delay after a keystroke | 203 and 225 ms | 287 ms |

Chromium, the load generator and the cluster (a clang `-O1` build) shared 16 vCPUs. Times include WebDriver's overhead.
