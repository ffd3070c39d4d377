# Keeping steering tables current

## Problem

A front end needs 30,000 networks and 60,000 tunnels from controllers that may die, lag or be cut off
from the store, over messages that may be lost, duplicated or reordered. Applying them must not stall
the packet thread.

## Options

Only the third was built; the others were rejected by reasoning.

1. **Changes since a store revision, from any controller.** Changing controllers would be cheap. But a
   controller that falls behind sees several revisions as one update, and never sees a record that was
   created and deleted within it. A front end that learned of the record elsewhere would keep it.
2. **One snapshot message, then changes.** Two mechanisms, and applying 60,000 tunnels at once takes
   57 ms (`steering_benchmark`; 1.1 s for 600,000), so it needs a second copy of the table.
3. **A set of pending keys per front end.** It starts with every key. The publisher sends the current
   values of at most 512 keys and waits for the acknowledgement. A snapshot and a change are the same
   thing, memory is bounded by the number of keys, changes coalesce under load, and an update takes
   the packet thread about 0.3 ms. Old entries stay in use until a new stream is complete.

A change of publisher costs a whole table, so it waits for twice the failure timeout. Moves and
failovers do not wait for it, because `SteerCommand` comes straight from the shard.

One rule covers both a dead controller and one that answers but has lost the store: each must reach,
within the timeout, the highest revision that any controller had reported when it last did so.

## Accusations

Nodes answer only the probes of members, so a front end could accuse every node just because it is not
one. Two such front ends would evict the pool. Three rules prevent that: a front end probes only while
its table says that it is a member, a node gets five timeouts for its first response, and accusations
are withheld until one timeout after the front end has regained a publisher.

A probe wakes a sleeping worker, at about 40 µs of CPU. Probing all eight workers of a node 13 times a
second from each of 20 front ends would take 8% of a core of an idle node. So each round probes one
worker, and a node without tunnels of the group gets every eighth round: 0.13% by the same arithmetic.
The price is that one hung worker among eight is noticed up to 600 ms later than a dead process.

## Resuming a stream

Front ends change publishers when controllers are overloaded, which is the worst time for a whole table. Option 1 is now built on
top of option 3: each controller remembers which keys changed in the last 10 to 20 s, and a stream starts with those that are
newer than the front end's last complete update. A controller that has skipped revisions since then sends everything, which
answers the objection above. In the test, a new publisher sends 1 of 1,000 tunnels.
