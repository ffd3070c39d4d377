# Laptops and BGP routers in the load tool

## Problem

`regional_scale` needs 250,000 laptops and `bgp_scale` 20,000 BGP sessions, on the machine that runs the cluster. The tool had only routers with a pre-shared key.

## Laptops

| Option | Result |
|---|---|
| The simulator's laptop | It has no cookies, fragments, rekeys or liveness checks, so all of those would exist twice |
| Sign in with separate code, and build the state of an IKE session from the result | It repeats IKE_SA_INIT and the retransmissions |
| **A hook in the initiator's IKE_AUTH** | 25 lines in the IKE core. Everything after the sign-in is the routers' code, with all of their checks |

A laptop checks the two proofs that the gateway knows the password, and not the certificate. The tests with strongSwan cover that.

One generator thread played a whole network, so a large tenant had a network for each 16 tunnels. That would have turned 100,000 sessions into 6,250 endpoints, and hidden
every cost that grows with one network. A network now has a host and a VTEP for each 4,096 tunnels, and threads divide the hosts.

## What the measurements needed

- **Handshakes start at a fixed rate.** The first mass reconnection kept a fiftieth of the devices in progress. Its rate was then that number over the latency, which differs with the scale.
- **A crash is probed one packet at a time.** The usual probe, every 50 ms until it passes, would be 16 million packets a second for 400,000 tunnels that are down.
- **Other tunnels lose nothing** applies to those that had no handshake between the listing of the dying node's tunnels and their packets' verdicts, because a sign-in can change the node.
- **Six controllers against three** kills three of six in one run. The other order would count memory that the allocator has not returned.
- A node's death during sign-ins made the gateway rekey the first child SA of sessions that it had just placed there: 1 of 2,000 in one run. The SA names a lineage that never
  started, which is the rule of the [named successor](named-successor.md). Such a session was not up at the fault, so the rekey is exempt from P3, and its lost packets are not.
- A BGP tunnel's traffic starts when a probe passes. A fixed second after the routes' acknowledgement would have been a wall-clock limit in every test.

## The tool loaded what it measured

`measure_recovery` read a controller's metrics every 10 ms, and each scrape walked every session on the event loop. With 20,000 tunnels that walk led the controllers' profile.
The gauge is now counted as sessions change, and the tool pauses four times as long as a poll took. `expect_routes` likewise went from 128 threads to four.
