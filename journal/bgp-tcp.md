# A BGP session that survives its controller

## Problem

A BGP session is a TCP connection. If it ends, the device withdraws the gateway's routes, and a default BIRD or FRR waits before it connects again.
A move, a node's death, a controller's death or a restart in turn must therefore not end it. Graceful restart does not suffice, because many devices have it off.

## Options

The figures in this table come from experiments before the design, with one run each.

| Option | Result |
|---|---|
| BIRD or FRR beside each controller | Sessions die with the process. BIRD saturated a core at 10,000 idle sessions, and FRR took 2.9 GB for 4,000. Tenants' equal addresses need NAT |
| The kernel's TCP with `TCP_REPAIR` | It needs a capability that controllers lack, and the kernel acknowledges bytes before they are committed |
| lwIP | Global, threaded, and without an export of its state |
| An own TCP that commits every segment | 75,000 idle sessions would commit and store 5,000 records a second |
| **An own TCP that commits all but keepalives** | Chosen. It is passive, and has one connection with a fixed window |

## Rules

The connection and the routes are part of the tunnel's [session record](session-record.md), so its node serializes all controllers.

1. A byte is committed before it is sent or acknowledged, unless it is part of an echo. One commit takes all input that has arrived since the last.
2. An **echo** is a KEEPALIVE that answers a lone KEEPALIVE, and only its segment acknowledges that one. Both streams are then equally far ahead of the record.
   A successor sends a segment below the window. The device's answer has the position of one stream, and so gives the other.
3. Only the record's **author**, the controller that has committed it, sends echoes. A successor commits once, at the device's next message.
4. A commit first answers each KEEPALIVE at the start of its input. An echo may be in flight, and then has the same bytes at the same position.
   It adds other output only if no unknown echo can exist: its input has another message, or the device has answered a segment within 3 s.
5. A controller that is not the author acknowledges only what the record has.
6. A RST for an unknown connection follows a commit, and the expiry of the hold timer follows two. A controller with an outdated record thus cannot end a session.
7. A record names its [lineage](named-successor.md). In another lineage, or after the loss of a record, only its author continues it. Any other controller resets the session.

## What the first design missed

It had rules 1 and 2, and relied on a lease for the rest. Session records have no lease.

| Case | What would happen | Rule |
|---|---|---|
| A controller is paused after its proposal, and its successor echoes meanwhile | The proposal still has the right parent, but a wrong position | 3 |
| An echo is in flight when the successor commits an UPDATE | The device splices the two | 4 |
| The successor's mirror lacks the last commit, whose output was one KEEPALIVE | It infers an echo, and acknowledges 19 bytes that nobody has | 5 |
| A deposed controller keeps running, gets no packets, and has the current record because the session is idle | Its hold timer ends a working session. Each controller now first commits a report of the silence, which one that hears the device clears | 6 |
| The whole cluster crashes, and the stored record lacks a withdrawal | The route would stay until the gap expires the hold timer, or for good if the lost messages had the length of echoes | 7 |

A fence at the node, which drops the segments of a controller with an older record, would not help: in each of these cases the record is current.

Segments out of order are buffered, and timestamps are negotiated. Without them, the experiments' devices backed off for up to 80 s under repeated faults.
A timestamp is the wall clock, raised to the highest value that the device has echoed, so no clock needs a commit.

## Without controllers

At first, devices withdrew their routes 60 to 90 s after the last controller had died. The obvious remedy keeps both positions in the ledger. It is not needed, because an echo needs no state:
a KEEPALIVE whose sequence and acknowledgement numbers are equally far from the record's says itself where the answer belongs. So each session record tells the node those two numbers,
and the node echoes once a KEEPALIVE has had no answer for 5 s. That also works after a failover. BIRD and FRR kept their sessions for 70 s at a hold time of 30 s, through a node's death.

Nodes do not echo all the time, although that would spare the controllers every keepalive. Each commit would then race with an echo, and the hold timer would need a second path.

## What the simulator found

| Seeds | Finding | Change |
|---|---|---|
| 7 of 120 | A paused controller took the segments in its queue for new ones, and put an UPDATE where the node had echoed. The age of a position was measured from its arrival | The node marks each packet with the time of the last one from a controller |
| 2 of 130 | Under steady UPDATE messages, each takeover restarted the keepalive timer, and the device heard nothing for 30 s | A successor's first commit has a KEEPALIVE |
| 1 of 130 | A deposed controller's last command came after its successor's first, so the node sent the device's segments to the wrong one for 22 s | A controller's BGP packet also tells the node who holds the shard |
| 1 of 110 | Without the store, a deposed controller committed last. Its successor saw a gap that the device would never fill, and sent nothing until its hold timer | A gap of 3 s causes the report of silence, whose commit finds the newer record |

With 500 sessions, the store still had writes while they were idle. Keepalives counted as the tunnels' traffic. And an UPDATE postpones a device's KEEPALIVE, so the gateway's own timer
expired once and committed. Segments now count nowhere, and a commit carries a KEEPALIVE early.

## What remains

- A proposal that waits for over 5 s, while every controller is paused or cut off, can be committed behind the node's echoes. So can one of two controllers that get a session's packets alternately.
  The streams then have a gap or a broken message, and the session is reset.
- Without controllers, a device's UPDATE is never acknowledged, so its later keepalives get no echo.

Both need more than one fault, and the manual lists them. The first would need the node to order each proposal with its echoes. The second would need it to commit routes.
