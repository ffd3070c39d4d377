# Faults beyond the gateway's own links are not detected (open)

**Found by** a model's review of the documented limits of release 0.3.0.

**How it shows.** Traffic is lost until the repair if a front end reaches its group's other machines but not the devices, or if a router drops a direct node's packets for their source address.

**Why it is open.** Each probe ends at a machine of the cluster or at the next hop. A longer one needs a trusted responder beyond the routers, which the product does not have.
The silence of devices or VTEPs is no evidence, because a tenant could then evict a machine ([outside-links.md](outside-links.md)). Nothing was built.
With `addressing: local`, the gateway also has no means to take the routers' traffic away from a machine.

Two related limits break no promise. A missing scheduler is a second fault, and withdrawing the healthy one of two machines for 1.8 s is within the 3 s of P3.

**Tests.** `test_load_balancer_avoids_a_front_end_that_reaches_only_its_group` and `test_tunnel_leaves_a_node_whose_router_filters_its_source_address`, which are expected to fail.
