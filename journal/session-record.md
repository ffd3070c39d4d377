# A session record on the tunnel's nodes

## Problem

Every rekey and handshake was a write to etcd before its response left. Without a store quorum nothing was rekeyed, so each tunnel ended within its child lifetime.

## Design

A tunnel's IKE state and SA set are one encrypted **record** with a random ID and a version. Its owner is the one point of serialization.

1. A controller sends a new record with the ID of its parent. The owner accepts it if that ID is current and no other commit is unfinished.
2. Before that, the controller copies it to the standby. A standby keeps its newest committed record and the proposals with a higher version.
3. The owner puts the version and the ID into a ledger entry. Once a quorum of witnesses has that, it installs the SAs, registers their counters and answers. Only then may the response leave.
4. A successor uses the record whose ID the sealed ledger names. It may come from the standby, a controller's memory, an earlier owner or the store.
5. In a planned move, the source names its newest record, even if that commit is unfinished.
6. Without a standby, or after 0.5 s without its answer, a controller commits without a copy. The removal of a standby does not end a wait that has begun.
7. If the ledger names no record, or no process has the named one, the tunnel is **recovered** from the newest that any process offers. [Lineages](named-successor.md) decide which of its child SAs may carry packets.

Each controller's mirror shows the newest record that it has heard of, so routing by IKE SPI, steering and the API need no store. A controller runs steps on that record without asking the owner first.
A wrong guess fails at the owner. The controller then reads the owner's record, and handles the same messages again, so the device need not retransmit.

Nodes do not parse the record, so a new field, such as BGP state, changes only controllers.

## The model

`models/session_record.pml` has three workers, four records, and controllers without state or lease: any of them may act on any record that was ever reported.
The store may hold any such record. The search is exhaustive, with 18.6 million states, and each of 12 mutants violates an assertion.

| Option | Result |
|---|---|
| Compare versions | Unsafe. Two lineages have the same versions after a recovery, so a delayed request of one applies to the other |
| Several commits at once | Unsafe. Two siblings have one version, so the witnesses keep the first name while the owner reports the second |
| The standby keeps one proposal | A second controller's proposal displaces the one that is committed |
| A move names only the committed record | Unsafe. The unfinished commit can still complete at the source |
| A lease for controllers | Not needed. Shards only divide the work |

A first model with five records passed 45 million states without ending. So did this one, until only the first owner named a standby and only one recovery happened.

## What building it changed

| First design | Why it failed | Now |
|---|---|---|
| The owner sends the copy, and the standby keeps two | Datagrams between nodes are authenticated but not encrypted, and a record can have hundreds of kilobytes | The controller sends it over TLS, which costs a round trip. Two controllers can now both send one, so the standby prunes by version |
| The name and the new counters share a round | A round can span datagrams. A sealed ledger could have the counters of an SA that its record lacks, and the successor would count that SA as deleted | Two rounds if the record adds an SA, and otherwise one |
| A recovered record gets a new ID and loses the gateway's pending request | The device may have answered that request. It would repeat its response to a new request with the same message ID, and the two ends would derive different keys | The record stays as it is. The request's origin names the lost lineage, so its child SA carries nothing |
| A lost record ends the lineage | The usual cause is a commit that no controller saw finish, and the device then has exactly the older record | The counters stay, and the child SAs are rekeyed |
| The response never waits for the store | An audit killed the whole cluster, and one tunnel came back on an IKE SA that later stopped. The stored record was probably one exchange old, which 0.4.0 excluded | It waits up to 0.5 s for a reachable store. The commit is the same in an outage |
| An SA's serial number is the store's revision | That stands still in an outage, so the second rekey was at the deletion watermark | It is also above the record's version |
| The handshake history evicts by revision | For the same reason, a tunnel refused its 18th handshake of an outage | It remembers the last 16 of the present revision |

Three mechanisms became unnecessary: the record by which a repair of the store caused liveness checks, the controller's answer to a node's report of a new address, and the rule that a new SA goes to no earlier owner.
A damaged stored record no longer costs a handshake, because the owner's has a higher version.

The first child SA of a handshake that a fault interrupts is still rekeyed. Its keys depend only on IKE_SA_INIT, and a recovered record does not show whether another lineage has started them.

## A record that is older than the device's state

An audit crashed the whole cluster between a commit and its write to the store. The recovered session sent a rekey with a message ID that the device had answered.
The device repeated its response, the two ends derived different keys, and the tunnel showed `up` with a dead child SA. After an unstored rekey of the IKE SA, the tunnel stayed down until the device gave up.

| Option | Verdict |
|---|---|
| Wait for the store before each datagram | It only narrows the window, because an outage has no store |
| Skip message IDs | A device ignores every ID but the next |
| Try the following IDs in turn | Their number is unknown, and none helps after a rekey of the IKE SA |
| A new handshake for every recovered tunnel | Laptops cannot respond to one, and it costs every tunnel for a fault of a few |
| One answered request before any key exchange, and a handshake after 7 s of silence | Chosen. It costs one exchange for each recovered tunnel. The request shares the commit that discards the child SAs, and the answer needs none |

A record names the lineage under which it was made, so every controller sees that it has been recovered. Timers wait until the owner has confirmed the record, or an overdue rekey would be first.
The silent IKE SA stays beside the handshake, because the device may only be unreachable. If the counters survive and the record does not, the child SAs are rekeyed too: the device may have replaced them.

The device's own message IDs are in doubt too. The simulator replayed a rekey that a lost record had answered, and the gateway sent under the device's SPI with new keys.
A child SA that the device requests is therefore rekeyed at once, until a request names a child SA from after the recovery. Refusing such requests until a rekey of the IKE SA would have cost every tunnel a key exchange.

A first version let the check leave before the tunnel was steered. It overtook a held IKE_AUTH response, and its 7 s ran while the device could not answer.

## Not modelled

- The witness quorum is one register for each owner. The ledger's own model checks that.
- A recovery that keeps its lineage, and a controller that replaces a recovered record by its own newer one. `successor.pml` shows that no SA set can repeat a counter.
- A recovery can start while the old owner still runs. That repeats no counter. [Two quorums](session-quorums.md) keep the device from hearing both chains.
- A response to a liveness check changes no key and needs no commit. A deleted tunnel has no owner, so its last exchanges are committed only in the controllers' mirrors.
