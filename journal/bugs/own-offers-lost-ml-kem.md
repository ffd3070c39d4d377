# The gateway's own offers lost ML-KEM, or were refused

**Found by** an independent test of clients, with strongSwan 6.

| The device | How it showed |
|---|---|
| Lists a classical proposal first | `key_exchange` fell to `x25519` at the gateway's first rekey. With a `peer_address` it never had ML-KEM |
| Has ML-KEM as additional key exchange 2 | It refused every rekey and added prefix, and lost its IKE SA each lifetime |
| Has ML-KEM only for ESP | It refused every child rekey |

**Cause.** A responder selects by its own order, and every offer had classical proposals. ML-KEM was always in the first transform type. IKE_AUTH shows no PFS setting, so a first child looked classical.

**Fix.** `kem_offers.cc` decides each offer.

- A suite remembers its transform type. The rekey of an SA with ML-KEM offers only ML-KEM, in that type.
- After NO_PROPOSAL_CHOSEN, one more request has the whole policy, with ML-KEM in every type. The refusal is an event. Without that request, a device that has ML-KEM only in handshakes would lose its IKE SA each lifetime, although the new keys derive from the old ones.
- If a device selects no ML-KEM in the gateway's handshake, a second IKE_SA_INIT with a new SPI offers ML-KEM alone. After a refusal the first exchange continues, so an older device computes no second key.
- An office's child requests without ML-KEM get one proposal that has it. After such a request has failed, the session omits that proposal and relies on the request after the refusal.

**What failed.** The first version offered ML-KEM alone first, and the whole policy after a refusal. The original script failed once with it. A strongSwan that is still loading its file refuses every offer, and can accept the next one 30 ms later.
Its response to a classical offer has no INTERMEDIATE_EXCHANGE_SUPPORTED, so nothing tells it from an older device. It also needed two more states for a device that was down during the first offer.

The added proposal of child requests was the last one at first. OpenIKED 7.2 then ignored the whole request, which `test_openiked_keeps_its_prefix_through_requests_that_it_ignores` showed. It is now the second to last.

**Cost.** One more round trip, and a line in its log, when the gateway connects to a device without ML-KEM; 7 s if that device ignores the offer. A device that lists a classical proposal first keeps one half-open IKE SA until it times out.
The second offer has only the first transform type, because one proposal cannot require ML-KEM in any of seven. The session record has new optional fields.

**Tests.** `KemOffersTest`. `PeerWithoutMlKemConnectsAndIsOfferedNoneInRekeys` required the third bug, and now covers IKE rekeys only. `RemovingMlKemFromTheRequestInTransitFailsAuthentication` now has to edit both requests.
