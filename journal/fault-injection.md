# Injecting faults into real processes

## Problem

Signals cover only crashes and pauses. Partitions, impairments and clock jumps must address single processes of a local
cluster, etcd included, with no injection code in the gateway.

## Telling the processes apart

| Option | Assessment |
|---|---|
| A namespace per process | Front ends share their ports by `SO_REUSEPORT`, which needs one namespace. |
| An address per process | Enough for UDP, and used for it. gRPC and etcd do not bind their outgoing connections. |
| A cgroup per process | Changes the host outside the namespace, and survives a killed run. |
| A group ID per process | Chosen for TCP: nftables copies it into the connection's mark. It needs root. |

## Where packets are dropped

A drop in the output hook is reported to the sender, so 0.2.0 dropped in the input hook. On the direct path a node's receive
program takes datagrams at tc ingress, before any hook of the receiver.

| Option | Result |
|---|---|
| The input hook of the node's namespace | Sees no datagram. |
| The `netdev` egress hook of the link, with `fwd` to an absent device as a silent drop | Works for what sockets send. The partition scenario passed with it, because probes were cut and the tunnels failed over. A test that expects one particular packet to be lost then got 5 of 5: the kernel sets `nf_skip_egress` on a packet that tc redirects. |
| An impairment program at tc egress | Not built. Each attachment waits for an RCU grace period, so a fault would reach 400 links one by one, and the relay's faults would need Linux 6.6. |
| The egress hook, after a veth pair that leads back into the same namespace | Chosen. The kernel's forwarding clears the flag, and all TCP passes the prerouting hook. It costs one more hop, only in runs with link faults. |

The router cannot read the group of a socket in another namespace, so a rule there writes it into the IP ID of each SYN.

A node's own output to peers is dropped only if the fault covers its links to every front end, as the relay would lose it. It is never duplicated or
reordered, because the checker would charge that to the gateway.

## One injector

The audit had its own partitions, which polled `/proc` for a process's sockets every 30 ms, so a new connection worked until the next poll. A test
had its own delay line. Both now call `ipsecgw-load fault`. The audit's peers and checks remain separate code. The two load balancers remain too:
each selects the destination inside its own sender, and a shared one would add a forwarding process to every measured packet.

## Delaying packets

The kernel has no netem. The first version diverted every datagram through a TUN device to a thread that lost, duplicated
and delayed them, so that each GSO segment had its own outcome. At 100,000 packets/s that thread fell behind: duplication
alone showed outages of 2.0 to 2.9 s and caused evictions. Now nftables draws the outcomes, and only delayed packets leave
the kernel. Reordering within one GSO send is left to `link_port_test.cc`.

## Clocks

libfaketime was not tried: it shifts `clock_gettime`, whose results libraries pass back to the kernel as absolute
deadlines. A library of 30 lines replaces `std::chrono::system_clock::now()` instead. It was first loaded into every role.
Nodes subtract kernel timestamps from that clock, so they saw a queue of two hours, which no real step causes. Only
controllers get it now.

## CPU starvation

The competitors were threads at first, joined one by one on the crowded core, so a fault of 2 s lasted 12 to 21 s.
They are now processes, and the cluster gets its cores back before they are killed.

## What can be required of overlapping faults

P3 to P5 promise nothing for two faults, so the checker suspends them from 250 ms before such an episode until every
process is a member and every tunnel has passed a probe. The next isolated fault thus starts in a healthy cluster. A
fixed pause between episodes would either waste most of the five minutes or blame a fault for its predecessor.

## Changes to the scenarios after their first runs

- `machine_loss` began with 4 front ends. The 3 survivors could not carry 320,000 packets/s of traffic and probes, and
  their full buffers counted as an outage of 4.8 s. It has 8 now, of which 2 die.
- Both scenarios began with commitments of 1 Mbit/s, far below the busiest tunnels' rates. On a congested machine the
  gateway rightly shed the excess, and the checker charged that to the nearest fault. The commitments now cover all
  traffic, so P5 applies to every packet.
- The test that two front ends of one domain evict nobody now has them accuse two domains, because a lasting accusation
  of a single domain is meant to evict (`partial-partitions.md`).
