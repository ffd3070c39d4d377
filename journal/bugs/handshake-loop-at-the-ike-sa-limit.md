# An office with four IKE SAs opened new ones without end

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

**Fix.** The third option, but only once the loop is evident: the tunnel's devices have answered four such deletions, each within 5 s of the last. The next handshake gets NO_ADDITIONAL_SAS for its child,
and its IKE SA is deleted instead of the oldest. strongSwan reopens no IKE SA that has no child, and keeps its three others. A handshake with INITIAL_CONTACT removes the old IKE SAs first, so it is never refused.

A first version counted for one address, so IKE SAs on two uplinks still looped, as an independent model tester of the fix showed.

**Cost.** A device that opens an eighth IKE SA on purpose within seconds is refused too. The count is not stored, so the loop runs four more rounds after a takeover.

**Tests.** `HandshakeTest.PeerThatReopensEachDeletedIkeSaIsRefusedForFiveSeconds` and `test_fourth_ike_sa_starts_no_loop_of_handshakes`. The latter used to require that the device reopens nothing, which only the first option could achieve. It now requires that it reopens at most eight, and that the same three IKE SAs work after the refusal has ended. An independent model tester reviewed the replacement and asked for that bound and that wait.
