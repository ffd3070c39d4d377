# Tenant isolation does not depend on what the store remembers

## Problem

Release 0.4.0 reserved every unused VNI after a restore, until the members that the store knew had returned. Three cases still let packets cross between tenants:

| Case | Why |
|---|---|
| A front end and its nodes joined in the lost writes, and are cut off | The store does not wait for members that it has lost |
| The store starts on old disks, and every process that reaches it has restarted | Nobody notices, so nothing is reserved |
| A VNI passed to another tenant in the lost writes | The store gives it back to the first tenant, while the VTEPs have the second |

Nodes also told networks apart only by VNI, and trusted a front end's choice for ESP.

## Decision

**A random uid in every packet between front end and node.** A worker drops a packet whose uid is not its tunnel's, so a stale table on either side cannot join two tenants,
whatever VNI, index and SPI they share. ESP carries it too: a node that holds a lost tunnel would otherwise decrypt what a current front end steers to a reused index.
So only a stale *front end* can keep a lost network alive, and only front ends need the confirmation below. The steered header grows from 16 to 24 bytes. The link's counter shrinks
to 48 bits, so that a 1,400-byte packet still fits one segment at an MTU of 1,500.

**Each start of the store without a running quorum counts as a loss of writes.** It reserves the unused VNIs, as a restore does, and the reservation now also needs a
statement from outside that the list of front ends is complete. An operator makes it, or controllers that share a directory of front ends' names.

**Front ends remember each VNI's last tenant** when they restart into a new generation, and block a network of the first table that has another. The scheduler stores that as a suspension.
They also remember which networks still existed when the generation ended. If the store has lost one, they block any later network of another tenant on its VNI,
until an operator ends that suspension. Checking only the first table let a live restore or a creation take such a VNI.
A suspended network is steered with the uid zero, so shards still converge and every packet is dropped by the check above.

## Options that were rejected

All were rejected by argument, and none was built.

| Option | Why not |
|---|---|
| A lease of 48 h on front ends, after which the reservation ends | Nobody waits two days for a network, so the confirmation is needed anyway. The lease would add a way to stop every tunnel |
| Reserve only if no controller has survived | A controller that was paused before the lost writes survives, and vouches wrongly |
| Reserve if a lease holder vanished while the store was unreachable | That is sound, but also describes the ordinary loss of a machine with a controller and the store's leader |
| Each controller keeps the names on its own disk | The one that saw the front end may be down, or rolled back with its machine's store member |
| Refuse front ends that the controllers' files do not list | Adding a machine would need new files on every controller |
| No new network while any front end is lost, without any record | With a front end on each of 400 machines, one is always lost |
| A VNI changes hands only after 30 days | It breaks programs that delete a network and reuse its VNI, and covers no older backup |
| Order the tenants of a VNI by creation time | A clock that jumps would suspend a healthy network |

## Two later corrections

**The reservation precedes the first client.** A helper process used to write it once its member had a quorum, so a creation came first if the helpers stalled.
Now the member first runs etcd on a private client endpoint, writes the record, and only then starts etcd for clients. That costs a second start of etcd in each cold start.
A check by controllers was rejected: no transaction can compare etcd's term or member list, so it would not be atomic with the creation.

**Every front end gets every network's tenant.** Each saw only its own group, so a VNI that the store returned to a network of another group was contested by nobody.
Reporting remembered VNIs to the scheduler was rejected, because the front end would not see the operator end the suspension.

## What remains

- A deployment without a shared directory needs one command after each restart of the whole store, before its next new network.
- Front ends have since got [a disk and tenants' uids](bugs/vni-tenant-forgotten-or-confused.md). A handover that no front end remembers is an assumption, which [the manual](../docs/security.md#vnis-after-lost-writes) states.
- The record of a deleted network's VNI stays, because without a lease only it tells which VNIs a lost member may forward.

## Tests

`tests/test_vni_rollback.py` puts old disks back with none, some or all of the processes restarted. One simulator seed in 64 loses a network and its members, and the mutant
`unconfirmed_frontends_ignored` then violates P6. `PacketPathTest.RefusesPacketsOfAnotherNetworkWithTheSameVniIndexAndSpi` and `VniHistoryTest` cover the rest.
