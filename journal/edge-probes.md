# Probes that end beyond the routers

## Problem

Four mechanisms guessed whether a member's outside links worked, and each guess had a counterexample.

| Mechanism | What it missed |
|---|---|
| Front ends probed the other machines of their group, and trials withdrew one of two machines | Any fault beyond the shared link, and every fault with `addressing: local`. A trial could stop a healthy machine for 2.5 s |
| A keepalived backup took its outside link from the route to the virtual address | A link that was down at the start, a route with a gateway, a deprecated address |
| A front end with BGP read its routers' neighbor entries | A router that answers ARP and drops packets |
| A direct node read routes and neighbor entries, and inferred which routers replace each other | A filter on its source address. And [identical tables](bugs/multipath-route-hides-default-router.md) needed opposite verdicts |

In each case tunnels lost all traffic while the cluster was ready.

## Design

The operator names the interfaces, and responders beyond the routers. Members probe those from the group's address, four times per `failure_timeout`.

A reply to the group's address reaches whichever front end the routers select, and never a node. So front ends report every reply to the controllers,
which match it with the sender's report. All members use the same ports and ICMP identifier, so their replies take one path, and only their ways out differ.
That does not test a front end's input, so it also probes from its own address on each named interface.

| Choice | Options |
|---|---|
| Responder | **ICMP echo** needs nothing installed. It misses a filter on UDP ports, which the replaced probes found, and a load balancer need not pass it. So **UDP echo** (RFC 862) from the real ports is the second kind. BFD echo ends at the first router. A VTEP belongs to a tenant, who could then withdraw nodes. A role of our own would add nothing to UDP echo |
| Way back to a node | **Through the reports.** Forwarding each reply over the internal network would let a node judge itself, but it cannot know whether the others fail too |
| Judge | **Every controller evaluates, and the scheduler's verdict counts.** Any controller can then explain `is_ready`, and a new scheduler needs no time to learn |
| Several responders | **Each one counts.** If any reply sufficed, a responder behind a specific route would test nothing |
| Multipath routes | **A node probes through every resolved next hop.** With the kernel's choice alone, a dead router would evict the nodes whose hash selects it, before their neighbor entries fail |

A member fails when it misses over 8 probes in a row while at least half of the answered members of its role have had 8 replies in a row.
One other member with any reply is not enough: a responder that limits its rate drops at random, and at 50% loss one of 400 nodes misses 9 in a row in most seconds.
If only some of its next hops fail, the limit is 40 probes, because the kernel needs up to 2 s to find a dead router.

A failed member is withdrawn only if another has fewer faults. Requiring one without any kept the first victims of a spreading fault out after it had reached the last member,
who has no reference and so never gets a verdict.

With keepalived, the holder receives every reply to the group's address. If those stop for all members while the responder still answers the holder's own address, the holder fails.
When the fault is elsewhere, that costs one move of the addresses: the next holder fails too, and then neither has fewer faults.

Relay nodes do not probe. While one is a member, the front ends stand for it, so the first node that changes to the direct path is judged too.

Nodes leave in steps of less than half, because a front end that misses most nodes takes itself for cut off.
A new node joins only after its first replies. A loss that withdraws nobody still clears `is_ready`.

## Measured

One run each on a busy 32-core machine, with unoptimized binaries, BIRD and the default `failure_timeout` (`tests/test_edge_probes.py`):

| Fault | Worst outage |
|---|---|
| The router drops one direct node's packets for their source address, with ping | 1.15 s |
| The router drops its packets for their source port, with UDP echo | 1.33 s |
| The router drops one relay front end's packets for their source address | 0.90 s |

`tests/test_outside_links.py`, likewise:

| Outage, s | Peer side | VXLAN side | Output | VXLAN input | Other |
|---|---|---|---|---|---|
| Load balancer | 1.18 | 1.24 | 0.99 | 1.22 | 1.08 if it reaches only its group |
| keepalived | 1.60 | 1.77 | 0.95 | 1.43 | 1.49 for a filter on the virtual address |

## A filter on one machine's input for the group's address

Behind ECMP, no sender can choose the machine that gets a packet for the group's address, so a machine may never get a reply that tests that input.

| Option | Verdict |
|---|---|
| Vary the probes' ports | Routers that hash addresses alone still select one machine |
| Another member sends a frame to the machine's MAC address | It needs a shared link |
| The front end sends to the group's address | The packet arrives on the loopback interface, which most firewalls accept first. Used for IPv6 only |
| The front end injects a responder's reply on the named interface (chosen) | The firewall must accept that packet on every machine anyway, so a correct firewall causes no false verdict |

A raw IPv4 socket routes by the address in `sendto()` and not by the header. With the all-hosts group there, the kernel returns the packet to the input of the
outgoing interface, and a TTL of 0 keeps it off the wire. The result is one more path for the existing verdicts, so the machine is also withdrawn.
`test_filter_on_the_input_of_the_group_address_is_reported` uses a rule with `iifname` and one without.

## A stop beside a starting sibling

A stopping front end used to wait up to 30 s for a sibling that had announced its start. No announcement can precede the sibling's own `exec`, so a
[gap remained](bugs/stop-ignored-a-starting-sibling.md). The wait is gone. Where the addresses can move, a stop withdraws the machine and needs no sibling.
With `addressing: local`, stopping the only healthy front end is an outage like any other, and `is_ready` says when another is healthy.

## Limits

- Verdicts need a scheduler. Without one, a front end still tells the nodes to avoid it when it loses a carrier, all input, or one side's replies to its own address.
- A filter for the group's address alone is missed if it is in a switch before one machine, or if it is for IPv6 and spares the loopback interface.
  It is still reported if the routers send that machine the replies.
- Without a reference, as for a group's only front end, a fault is reported and nothing moves.
