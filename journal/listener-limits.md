# Listeners that no client can fill

## Problem

`tests/test_listener_limits.py` against release 0.2.0, without any token or certificate:

| Client | Effect |
|---|---|
| 2,500 idle connections to the API | `node drain` fails: the server refused connections above 1,024. |
| 300 unfinished bodies of 2 MiB | The controller reaches 734 MB: the token was checked after the body. |
| 2,500 unfinished requests to the metrics port | `/readyz` times out: civetweb had four threads, each blocked on one client. |
| 5,000 stalled handshakes on the control port | 5,028 descriptors: gRPC 1.51 has no limit. |

## Options

| Option | Verdict |
|---|---|
| A limit for each address | Not built. It locks out an operator behind the same proxy or NAT. |
| Shorter timeouts | Not built. The client reconnects. |
| Never refuse; evict from the client with the most connections, in separate tables with and without a token | Chosen. |

Beast stayed and civetweb went, because a thread for each connection cannot evict. gRPC gets its connections through its external
acceptor. The listener keeps a duplicate of each socket until a call arrives on it, so that it can end those that never authenticate.

## What the first version missed

It started each TLS handshake as soon as data arrived. It passed every test above, and 10,000 silent connections a second. But
one loop that replayed a valid ClientHello kept the TLS thread busy at about 600 a second, the kernel's backlog of 4,096 became a
first-in, first-out queue of several seconds, and `node list` timed out in 2 of 2 runs. Now the listener always empties the backlog into
`HandshakeQueue`, which holds no TLS state, starts one handshake for each pass, and serves the address with the fewest waiting first.

One run of 6 s each on a loaded machine, with one controller:

| Flood | Connections a second | Failed `node list` | Slowest | Peak memory |
|---|---|---|---|---|
| Silent, API, same address | 9,300 | 0 of 78 | 0.13 s | 38 MB |
| ClientHello, API, other address | 12,500 | 0 of 28 | 0.29 s | 39 MB |
| ClientHello, control port, other address | 8,900 | 0 of 90 | 0.11 s | 60 MB |
| `GET /metrics`, same address | 8,600 | 0 of 78 | 0.10 s | 58 MB |

## Limit

Before TLS, valid ClientHellos from one address look alike, so a flood of them competes with that address's other new connections. A
proof of the token inside the ClientHello would tell them apart, but an eavesdropper could then test guesses of the token offline.
