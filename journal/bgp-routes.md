# What a BGP session accepts, and how fast

## Problem

A device decides how many routes it sends, and how often. Each change is a commit on two nodes, a message to every controller and a write to the store, and tenants share all of those.

## Decisions

| Subject | Chosen | Alternative, and why not |
|---|---|---|
| Above the quota | The excess is ignored, with one event. When there is room, a ROUTE-REFRESH fetches it, at most every 5 s | A Cease takes the whole office down for one prefix too many, and again after each reconnection |
| Refused routes | The record has 8 examples. A wider filter causes a ROUTE-REFRESH | Keeping them all would let a full Internet table into the record, or count it against the quota |
| Pacing | Commits are delayed, and so are their acknowledgements. The window of 16 kB then holds the device back. A session gets 4 a second, and a tenant 1,000, by the record's size | Dropping segments makes the device's TCP back off, so its last change arrives seconds late |
| Commits in flight | One, which takes all input since the last | A pipeline would need a chain of positions, for no gain at 4 commits a second |
| Advertised routes | The record has each prefix with a hash of its path | With whole paths, 10,000 routes could need 3 MB. Without the prefixes, a successor could not withdraw them |
| What is advertised | The network's routes within its selectors | The selectors themselves would turn a wide one into the device's default route |
| Transit | The best route with its AS path. Changes are collected for the whole network, 10 ms for each tunnel | With only the gateway's AS as the path, a site with two tunnels would learn its own prefixes |

An idle session holds no route in its own memory. A commit unpacks the record's routes, and packs them again.

## Large tenants under overload

With 20,000 sessions on controllers that got too little CPU, only the sessions of the four tenants with 500 tunnels were reset. Tenants take turns in the shard's ready queue,
so a tunnel waited for the product of its tenant's ready tunnels and the number of busy tenants. One step in four now goes to the oldest ready tunnel, once that has waited for 1,024 steps.
In a saturated queue with 500 tunnels of one tenant and 1,000 other tenants, the longest wait fell from over 100,000 steps to under 7,500. A flooding tenant can lengthen the others' waits by a third.

With that change and on a quiet machine, one run of `bgp_scale.yaml` had no reset, a worst outage of 49 ms, and route changes within 549 ms (p99). The 20,000 tunnels connected in 26 s.
The check of equal routes ended 34 s after the churn. It reads each tunnel's routes through the API, and took as long when the sessions were idle.
The run failed for one record in the idle period: the devices' keepalives counted as the workers' offered load, so the pool's load was stored every 2 s. Accepted BGP segments are now no load.
