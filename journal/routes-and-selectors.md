# Routes, selectors and nested prefixes

## Problem

Each route was a traffic selector, and a selector that is added to a live tunnel takes a child SA. With a route for each VM,
the limit of 100 children made the next VM unreachable. Each change replaced the whole list, so two writers undid each other.
A default route through headquarters was refused, because it overlaps every branch.

## Selectors

These options were compared by reasoning, and the last two were built.

| Option | Verdict |
|---|---|
| Accept and propose 0.0.0.0/0 | A policy-based device that relies on narrowing would send its Internet traffic to the gateway, and one that needs an exact match would refuse |
| Widen a host route to its private range | 10.0.0.0/8 usually contains the office's own subnet |
| A `selectors` field | Independent of the routes, but someone must set it |
| Without it, widen more than 8 host routes to their /24, and more than 8 of those to a summary | 500 routes that are added singly change the selectors under 20 times |

Networks of 0.2.0 keep their selectors, because a device that the gateway initiates to may need the exact ones. With `selectors`,
three strongSwan offices each reached 500 VMs on three VTEPs through their first child SA (`tests/test_routing.py`).

## Single changes

The scheduler applies an addition or removal to its own copy. A read and a conditional write in the API would need no new
request, but of concurrent writers all except one would fail. A record for each route would make the write small. It needs
a migration, and controllers of 0.2.0 could not read it during an upgrade.

`VersionedRouteTable` takes one prefix and one target at a time, and nodes receive such changes. A BGP speaker can feed the same table.

## Nested prefixes

Front ends already chose the longest prefix. The missing part was the reverse direction: the selectors of headquarters admit a branch's addresses.

| Option | Verdict |
|---|---|
| Subtract the branches from the selectors | At most 255 ranges fit, and each new branch or laptop renegotiates |
| A list of exclusions in each covering tunnel's spec | Covering tunnels × 64,000 prefixes |
| Check at the egress front end | A lookup for every tenant's packets, and impossible once nodes send directly |
| A shared table of the network's remote prefixes, on the nodes of covering tunnels only | Chosen. Other tunnels test one null pointer |

A deleted branch leaves no record, so the records' revisions cannot show that the spec of headquarters is stale. A controller
therefore gives no spec a revision below that of its own start, and sends each spec once more when it first holds the shard.
