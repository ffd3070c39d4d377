# Partial partitions

## Problem

Failure detection assumed that a member is reachable by everybody or by nobody. With one broken link, each observer is
alone with its view. The first partition runs showed three outcomes, each lasting as long as the 3.5 s partition:

| Broken link | Outcome |
|---|---|
| Front end to the scheduler | The scheduler removed a healthy front end, and nodes refused its packets: 4.5 s. |
| Front end to one node | One accuser evicts nobody, so that front end's share of the node's packets was lost: 3.5 s. |
| Node to node, with a move between them | Steering had switched, and the release never arrived: 3.5 s. |

## Options

For each link, either route around it or remove one of its ends.

**Control links: route around.** Removing an end does not work, because the scheduler may be the faulty end, and would
then remove every front end. Three ways to learn of the fault were considered, and only the last was built:

| Option | Assessment |
|---|---|
| Relay when gRPC closes the connection | No new state, but it takes 3 s, and a front end is removed after 600 ms. |
| Every controller acknowledges every status | Doubles the idle messages of 400 nodes. |
| A controller that misses a status asks for a path through the others | Silent without a fault. A node loses one status. The outage went from 4.5 s to none. |

Only path requests and their confirmations keep a path alive. If relayed traffic did so too, the two ends would keep each
other relaying after the link had healed.

**Node to node: route around.** Moving the tunnel back needs a release from the target, over the same link. Evicting an
end would interrupt all of its tunnels for the sake of one. The target already knows three other nodes, its witnesses,
so after 16 ms it also sends the request through them. The source answers through the relay that brought the request,
and neither it nor the relay keeps state.

**Front end to node: evict the node.** Routing around would put the whole share through a second front end, and would
need links between front ends. The rule of two failure domains exists because a front end that is cut off accuses
everybody. One that accuses a single domain for 900 ms is not cut off. The wait exceeds the 600 ms between probes of an
idle node, since a front end that is cut off accuses the busy nodes first.

The price is a node that is lost to the pool while the link is broken. An exponential backoff on rejoining came
first, and was not enough: the node was given tunnels again at its first rejoin, which stretched one outage to 2.1 s. Front
ends now probe joining owners too, and such a node is activated only when they reach it.

The rules for front ends' reports were later replaced by [one rule](eviction-rule.md).
