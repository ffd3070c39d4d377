# Handshakes that outlive their controller

A half-open SA was in one controller's memory. When that died between IKE_SA_INIT and IKE_AUTH, nobody could decrypt the
retransmissions, and strongSwan started over only after its last one.

| Option | Verdict |
|---|---|
| Answer IKE_AUTH with INVALID_IKE_SPI | RFC 7296, section 2.4, forbids a peer to act on it. |
| Store the half-open SA | Anybody could then cause store writes. |
| Derive the responder's key share from a cluster secret | IKE_AUTH repeats neither the initiator's nonce nor its public value. |
| Copy it to every controller | A flood then costs each of nine controllers nine times its share. |
| Copy it to one backup, and send the response at once | A death between the two messages still strands the device. |
| Let the backup send the response | Needs no acknowledgement, but a dead backup, or one of release 0.2.0, costs a retransmission of 4 s. |
| Copy it to one backup, and respond after its acknowledgement or 50 ms | Chosen. |

With the controller killed while IKE_AUTH was lost, strongSwan carried traffic after 4.3 to 4.6 s in four runs, which is its first
retransmission. Release 0.2.0 had not connected when the test ended after 30 s. The simulator had hidden the fault, because its peers
restarted a stalled handshake after 4 s. Its enumerations no longer do.

A sign-in has five rounds. Its random values come from a seed in the copy, so the copy needs only the requests, and the backup runs
them again. That needs no second encoding of the EAP state, and both controllers ask the scheduler for a tunnel of the same name with
the same request ID.

## Two holders of one key

The origin may only be paused, so both controllers can act. They may encrypt different responses to one request, so each takeover has
an IV epoch of its own. And the first child SA's keys depend only on IKE_SA_INIT, so two tunnels that both got the handshake would use
one key with separate counters, against P1.

| Option | Verdict |
|---|---|
| Once the origin is deposed, accept only a tunnel that is unchanged since IKE_SA_INIT | Built first, to save a write, and wrong. See below. |
| A claim in the transaction that first stores the session | No extra round trip. But a shard of release 0.2.0 writes no claim, and the loser must roll back a session that runs ahead of the store. |
| Make the session write conditional on the origin's lease | A shard of 0.2.0 omits the condition. And a late copy cannot tell whether a tunnel that is now deleted had the handshake. |
| The origin tells the backup its choice, and waits | Without a timeout, a dead backup stalls handshakes. With one, it proves nothing. |
| One claim record for each handshake, collected under a horizon | Needs a collector, a second write, and a horizon record with which every claim conflicts. |
| The holder stores a claim in a bounded bucket before it sends the handshake to a shard | Chosen. |

The first rule argued that an unchanged tunnel also matched at every earlier revision. It was patched twice, and these cases still
installed one key under two SAs in the shard tests:

- A device with the keys of two tunnels signs one request for each.
- A tenant's 33rd tunnel with one `peer_id` becomes a candidate without changing, when an older one is deleted.
- A sign-in's session ends, a late copy reaches the backup, and that creates the tunnel again with the same uid and an empty history.

## Claims

After the peer is authenticated, the holder adds (local IKE SPI, revision at IKE_SA_INIT, tunnel uid) to bucket `SPI % 8192`, on condition
that the bucket is unchanged. A full bucket of 16 evicts the claim with the lowest revision, and raises its minimum revision above that.

1. A bucket accepts one claim for a handshake, ever: afterwards it has the SPI, or its minimum exceeds the handshake's revision. The
   minimum never falls, no bucket is deleted, and a damaged one gets the revision of the damage as its minimum.
2. A holder sends the handshake only to the uid in a claim that its mirror shows. A stale mirror shows that one claim or none.
3. A uid names one tunnel for all time. Each holder of a sign-in draws its own, and stops requesting a tunnel once it has seen one.
4. A tunnel's session accepts a handshake at most once.

No step involves a clock, a lease, the request or the catalog. The backup still waits for the origin's deposition, but only to avoid
duplicate work. A shard needs only step 4, which release 0.2.0 has. A handshake without a backup, such as any of a 0.2.0 origin, has one
holder and needs no claim.

The cost is one store round trip for each authenticated handshake, with a value of at most about 430 bytes, and at most 3.5 MB of values in
the store. A handshake is dropped needlessly only if 17 others of its bucket, none begun at an earlier revision, are claimed before it. With
60,000 such handshakes, that has a probability of about 0.2% for the last one, and with 30,000 of under one in a million (calculated).
