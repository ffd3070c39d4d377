# Mutual witnesses, and a direct worker's wake-ups

## Problem

A worker sent a round to three witnesses and answered three other owners: six datagrams for each wake-up, whatever its load. Each took about
7.5 µs in the kernel, because the route, the socket and the receiver's ring have left the cache by the next wake-up. With 700 kpps spread over 16 nodes,
`udp_sendmsg` was 35% of the workers' time, against 9% with 600 kpps on four.

## Options

| Option | Messages for each wake-up | Outcome |
|---|---|---|
| A new message that holds a round and an answer | 3 | Not built. It needs a new format, and so a feature level |
| **The witness shares the first worker's socket** | 3 | An answer is shorter than an update, so GSO sends both as one message. Nodes of 0.2.0 see the same two datagrams |
| Rounds to two witnesses, with the third catching up | 2 | Not built. A round would wait for the slower of two, and the p99 delay has no room for that |
| Ledger datagrams as raw frames | 6 | Not built. Four fifths of the cost was below the IP output function, so it would remain |

Sharing gains only if two nodes witness each other. The planner therefore prefers a node that already names the owner, and replaces one one-way witness
at each rebalancing. Fixed groups of four were rejected, because one join or failure would have to regroup several nodes at once. Any graph of mutual pairs sends as few messages.

## Measurements

Single 3 s runs of `mixed` with 2,000 tunnels, on 18 reserved cores of a host whose other cores were compiling. None met the p99 limit, and those on 16 nodes, which
shared five cores, lost 4 to 6%. They show only the change in the nodes' cost.

| Change | Load, kpps | Nodes | Nodes' µs a packet, before | After |
|---|---|---|---|---|
| A wake-up every 500 µs in place of 200, with a round in each | 600 | 4 | 4.24 | 3.70 |
| The shared socket and mutual sets | 700 | 4 | 3.48 | 3.27 |
| The same | 700 | 16 | 6.19 | 5.49 |

On 16 nodes `udp_sendmsg` fell from 35% to 23%. The default is 400 µs, not 500: a packet can wait for three wake-ups, and with 500 µs the p99 delay on a quiet host was 1.85 to 2.25 ms at every load.

## The idle control plane

Three idle controllers take 0.16 cores and three etcd members 0.14, nearly all of it in about 8,000 wake-ups a second. Each row compares idle clusters that ran side by side.

| Attempt | Cores saved | Why it was not kept |
|---|---|---|
| gRPC without BDP pings, with a fixed window | 0.01 | Too little for a window that no longer adapts |
| etcd heartbeats every 50 ms in place of 25 | 0.03 | The election timeout would have only six random values, and a split vote counts toward P3 |
| `GOMAXPROCS=2` for etcd | 0.01 to 0.04 | It caps the store during a storm of setups |
| A non-polling gRPC queue for the store client | | gRPC 1.51 aborts on a call without a pollset |

Two causes remain. A controller's two completion threads pass the poller's role to each other at every event, and gRPC answers each message with a window update.
