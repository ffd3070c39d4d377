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
