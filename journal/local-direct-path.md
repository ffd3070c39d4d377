# A local cluster on the direct path

## Problem

The relay's local cluster is a set of processes on `lo`. The direct path needs interfaces: a steering program redirects to one, a node's program
receives from one, and a node sends frames with the gateway's source address. `cluster up` must build this on a machine that has its own
networks, firewall and perhaps other clusters, and leave nothing behind.

## Choices

| Question | Chosen | Others |
|---|---|---|
| Internal addresses | A random free /21 of 127.128.0.0/10, routed with `route_localnet`. No outside host can reach it, controllers and the store keep their addresses and certificates, and the generator's peers stay on loopback | A private or shared range can collide with the user's networks |
| Links of a machine | Two veth pairs. The edge link has the MTU of the outside interface, so nodes fragment as a front end would. The benchmark can take that link away from the router, and a fault can address it | With one jumbo link, the router would refuse or fragment large packets |
| What keeps a namespace | A `sleep` process, recorded like the others | A bind mount ends with the mount namespace of `ip netns exec`, and blocks the removal of the state directory. With only the nodes in it, a crash would remove the links |
| Forwarding | The kernel's, enabled for each link, so deleting the links restores everything | A redirect program would bypass the host's firewall, and would still need the kernel for fragments and ICMP. Not built |
| Neighbors | Permanent | 400 machines have 1,600, and all namespaces share a limit of 1,024 learned ones |
| Configuration | `ip -batch` | Netlink would need a builder for each of five message types |

IPv6 has a forwarding switch for one interface only since Linux 6.17.

## What differs from separate machines

The router and the front ends share a kernel. An ICMPv6 Packet Too Big for the gateway's address therefore also lowers the MTU with which the router
forwards the nodes' packets. One test forges such a message with a wrong SPI, and lost its next large packet to this. It now flushes that cache.

## Starting and stopping

With 400 nodes, on 32 cores at a load average above 100, `cluster up` took 35 s, of which 19 s made the machines, and `cluster down` took 31 s. The relay took
10 s and 3 s at a load average of about 70. The likely cause of the slow stop is that each detachment of a tc program waits for an RCU grace period under one global lock.

A killed process also took longer to exit. The audit's `cluster up`, 0.2 s after a SIGKILL, counted a front end as running, and then failed when it
exited. The command now waits for processes that are exiting.
