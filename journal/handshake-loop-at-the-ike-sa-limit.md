# An office with four IKE SAs opens new ones without end (open)

**Found by** an independent model tester of clients.

**Symptom.** A strongSwan with the generated file and `reuse_ikesa = no` was told to initiate four times. The gateway deleted the oldest IKE SA, as its limit says,
and the device reopened it, which deleted the next: about 20 handshakes a second, without loss. A restart of the device ends it.

**Cause.** `close_action = start`, which does not check for another SA of the same connection.

| Option | Why not |
|---|---|
| `close_action = none` or `trap` | An office without `peer_address` would stay down after the gateway closes its only IKE SA, at least until it sends a packet |
| Refuse a handshake that follows such a deletion | strongSwan does not retry after a refusal, so a device that has really restarted would stay down |
| Refuse it only if the same address has just answered that DELETE, and so has not restarted | A fifth IKE SA that the device opens on purpose looks the same, and the limit promises to accept it |
| Forget the oldest IKE SA without a DELETE | The device could go on sending on its child SA |
| Delete its child SAs first | That starts the same action |

These were reasoned, not built.

**Test.** `test_fourth_ike_sa_starts_no_loop_of_handshakes`, which is expected to fail.
