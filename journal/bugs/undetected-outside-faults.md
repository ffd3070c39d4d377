# Faults beyond the gateway's own links are not detected (open)

**Found by** a model's review of the documented limits of release 0.3.0.

**How it shows.** Traffic is lost until the repair if a front end reaches its group's other machines but not the devices, or if a router drops a direct node's packets for their source address.

**Why it is open.** Each probe ends at a machine of the cluster or at the next hop. A longer one needs a trusted responder beyond the routers, which the product does not have.
The silence of devices or VTEPs is no evidence, because a tenant could then evict a machine ([outside-links.md](../outside-links.md)).
With `addressing: local`, the gateway also has no means to take the routers' traffic away from a machine.

## What was tried

No detector was added to the product. Each candidate's evidence was measured on a running cluster with one tunnel, in one run. In both faults the input continues, so with default settings the gateway sends no liveness check, and nothing that it receives changes.

A front end could withdraw when its sends fail. That would pass its test, whose filter is on the front end's own machine, but it misses the real fault and reacts to a tenant's:

| Case | Packets that reached the device | `send_failed` |
|---|---|---|
| The next router drops them | 0 of 64 | 0 |
| The machine's own filter drops them | 0 of 96 | 96 |
| The front end is healthy, and one device has no route | 0 of 51 | 51 |

A direct node could send a probe from the gateway's address through its router and back to itself. A prototype did so from the node's namespace. It would also pass its test:

| Case | Probes that returned | Packets that reached the device |
|---|---|---|
| No fault | 20 of 20 | 205 of 205 |
| The first router filters the node's link | 0 of 20 | 0 of 58 |
| The router filters at its uplink | 20 of 20 | 0 of 63 |
| No fault, and the router keeps the outside from the internal network, as security.md requires | 0 of 20 | 258 of 258 |

The last row would stop every node. Trusting only probes that have worked before avoids that, but then such a network has no detector at all.

Only a device sees the whole path, and IKE requests are all that it must answer. So a fix needs frequent liveness checks through each front end and each node, and a vote of several tenants.
That is a new protocol, and it still could not judge a member that serves one tenant.

## Limits and tests

Two related limits break no promise. A missing scheduler is a second fault, and withdrawing the healthy one of two machines for 1.8 s is within the 3 s of P3.

**Tests.** `test_load_balancer_avoids_a_front_end_that_reaches_only_its_group` and `test_tunnel_leaves_a_node_whose_router_filters_its_source_address`, which are expected to fail.
