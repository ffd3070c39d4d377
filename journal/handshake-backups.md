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
them again. That needs no second encoding of the EAP state, and both controllers ask the scheduler for the same tunnel with the same
request ID.

## Two holders of one key

The origin may only be paused, so both controllers can act. A session already accepts a handshake at most once. Two more rules are needed.

- **One tunnel.** Child keys depend only on the handshake, so two tunnels would use them with separate counters. The backup acts only
  once its mirror shows that the origin has lost its leases. From that revision on, both controllers accept only a tunnel that has had the
  request's `gateway_id`, or has been unchanged, since IKE_SA_INIT. Such a tunnel also matched at every
  earlier revision, so an earlier choice of another would have been ambiguous. A claim in the store would add a write to every handshake.
- **Separate IVs.** The two may encrypt different responses to one request, so each takeover has an IV epoch of its own.

A review found that a request whose `gateway_id` had been deleted fell back to an unchanged tunnel with the same credential. It is now dropped.

The first rule still has two gaps. Each also needs a deposed origin, and a copy that the backup uses before it sees the stored session or
receives after that. A device that has the keys of
two tunnels can sign one request for each. And a tenant's 33rd tunnel with one `peer_id` becomes a candidate without changing, when an
older one with the same key is deleted.
