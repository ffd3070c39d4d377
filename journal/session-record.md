# A session record on the tunnel's nodes

This design is modelled and not yet built.

## Problem

Every rekey and handshake is a write to etcd before its response leaves. Without a store quorum nothing is rekeyed, so each tunnel ends within its child lifetime.

## Design

A tunnel's IKE state and SA set are one encrypted **record** with a random ID. Its owner is the one point of serialization.

1. A controller sends a new record with the ID of the one that it read. The owner accepts it if that ID is current and no other commit is unfinished.
2. The owner copies it to the standby, which keeps the two newest copies. It then puts the ID into the tunnel's ledger entry, with the counters of any new child SA.
3. Once a quorum of witnesses has that entry, the owner uses the new keys and answers. Only then may the response leave, and reads return the record.
4. A successor uses the copy whose ID the sealed ledger names. It may come from the standby, a controller's memory or the store.
5. In a planned move, the source hands over its newest record, even if that commit is unfinished.
6. An owner names a new standby between commits. Without a standby it commits without a copy.
7. If no ledger entry or no matching copy exists, the tunnel is **recovered** from the store. The recovered record gets a new ID, and loses the gateway's pending exchanges and its child SAs.

## The model

`models/session_record.pml` has three workers, four records, and controllers without state or lease: any of them may act on any record that was ever published.
The store may hold any such record. The search is exhaustive, with 6.3 million states, and each of 14 mutants violates an assertion.

| Option | Result |
|---|---|
| Compare version numbers | Unsafe. Two chains have the same numbers after a recovery, so a delayed request applies twice and starts one child SA at zero twice |
| A recovered record keeps its ID | Unsafe, for the same reason |
| A recovered record keeps a pending request of the gateway | Unsafe. A replayed response derives the same keys again |
| The standby keeps one copy | It loses the committed record while the next commit is unfinished |
| Several commits at once | Two copies are then too few |
| A move hands over only the committed record | Unsafe. The unfinished commit can still complete at the source |
| A successor registers with its own witnesses before it answers | Not needed. The entry is taken once, so whatever the successor took is final, also a value that only a minority had |
| A lease for controllers | Not needed. Shards only divide the work |

The first guess was a version number, which the ledger can merge as a maximum. A witness still needs that number to order one owner's entries, but nothing may compare it across owners.

A first model with five records and no symmetry reduction passed 45 million states without ending. With four records, the mutant that keeps a pending request went undetected, until the first record could have one too.

## Not modelled

- The witness quorum is one register for each owner. The ledger's own model checks that.
- A recovery can start while the old owner still runs, and the device then hears from two chains. That repeats no counter, but the device may have to reconnect.
- Responses to liveness checks change no key. The model does not say whether they need a commit.
