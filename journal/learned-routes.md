# Learned routes, and the channel that brings BGP to a shard

## Problem

A tunnel had at most 64 static prefixes. With BGP, a cluster has hundreds of thousands that change at any time, also without a store quorum, and each must reach
every front end within 1 s. Three parts of the data plane assumed static prefixes:

- A worker allowed a source without a route, because the selectors had checked it. A BGP tunnel's selectors admit everything.
- Route tables on nodes are versioned by store revision, and an acquire waits for its table.
- A front end removed and added all of a tunnel's prefixes at each change of its placement.

The options below were compared by reasoning, and only the chosen ones were built.

## The channel

| Option | Verdict |
|---|---|
| A TUN device or namespace on each controller | Needs capabilities, cannot run in the simulator, and tenants' addresses overlap |
| Through a front end, like IKE | Front ends have no keys, so the packet would cross a node first anyway |
| A control message between the node and the shard's controller | Chosen. It starts after decryption, so it is the same on all three data paths |

A segment waits in the queue of ICMP replies until its ledger round commits. Otherwise a successor could pass on a replay of it.
The limit of the tunnel comes before that of the tenant, so that one device cannot use up its tenant's. The controller limits the tenant again, because a tenant has many workers.
A node knows only the controller of a shard's latest command, so a controller that has lost the shard forwards the packet once.

## Routes on nodes

| Option | Verdict |
|---|---|
| Add learned routes to the network's table on nodes | It has no revision without the store. Each change would reach every node of the network, and a failover could wait for it |
| Put a tunnel's prefixes in its spec | Specs are also ordered by store revision |
| Put them in the SA set that carries the session record | Chosen. The owner and the standby get them in the commit that learns them, and a successor has exactly those of the record that its ledger names |

So a worker knows only its own tunnel's learned prefixes. That suffices for the check of sources, which accepts any announced prefix, best or not:
a strict check would drop a backup tunnel's packets whenever the two ends prefer different tunnels. The cost is that a worker does not know a learned prefix within a route to a VTEP,
so transit to it goes by that VTEP. The import filter accepts such a prefix only if the tenant has named its range.

## Routes on front ends

A separate steering entry for routes would have needed its own resumption, its own copy for siblings and its own rule for an outdated publisher. The routes are instead a field
of the tunnel's entry, in BGP's packed form, with a digest. An entry with a known digest costs no work on routes, and any other changes only those that differ.

The order of routes is total, because MEDs are always compared. Each front end therefore selects by itself. Beyond 16 equal routes, the lowest tunnel indexes are used,
since the order of arrival differs between front ends.

CPU time for each tunnel, with 20,000 tunnels of 20 prefixes, every prefix on two tunnels and in a bucket of its own. These are medians of three runs of
`steering_benchmark --benchmark_filter=apply_learned` on a loaded machine, without the kernel's maps:

| Update | µs |
|---|---|
| All 20 routes are new | 8.9 |
| One route differs | 4.6 |
| No route differs, as after a failover | 1.0 |

The 400,000 routes take 102 MB and 0.18 s to load. The BPF map had 2^20 entries, and a prefix takes at most a bucket and a group. It now has 2^21, which holds a million prefixes in the worst case
for 16 MB more. Sharing the groups would halve that worst case, but a group must then outlive every reader of a route that named it.

A stream used to send its lowest pending tunnel indexes first. With 1,000 prefixes to a tunnel, an update holds one or two tunnels, so a few that change constantly could have
starved every higher index. A stream now continues after the last tunnel that it sent.

## The network's quota

Counting a network's learned prefixes as they arrive would need agreement between shards, and one device could then use up the quota of the others.
Each tunnel instead reserves its `bgp_max_prefixes` when it is configured. A network with more than 100 BGP tunnels must lower them.

## Selectors and liveness

The gateway requests whatever its selectors lack. A policy-based device narrows `0.0.0.0/0` on purpose, so it would have been asked for ever, with a key exchange and two store writes each time.
For a BGP tunnel, the gateway requests only a child SA that was lost.

A tunnel with a `route_priority` is checked after 10 s of silence, and each check commits a record. An idle BGP session must write nothing, so it relies on its hold timer,
and is checked only when packets stay unanswered.
