# The rest of the cookie race

**Found by** a model's reading of this journal against the promises.

**Symptom.** A device signs the last IKE_SA_INIT that it sent, which need not be the one that was accepted ([overloaded controllers](../controller-overload.md)).
The earlier fix tried one other request, only for offices, and only with the cookie of the current minute. In the shard tests, a laptop and a handshake across
the end of a minute both got AUTHENTICATION_FAILED.

**Fix.** Before any refusal, the gateway verifies against the request with the cookie of the current, the previous and the next minute, in place of any that it has.
The last covers a controller whose clock is ahead. Offices, passwords and laptops' certificates share that list. It admits nobody else: the signature still covers every
other payload, and the cookie is the gateway's own.

**Cost.** A wrong credential is verified up to four times instead of twice, or of once for a laptop.

**Tests.** `CookieRaceTest`, and `RemoteSignInTest.ClientThatAnotherControllerAskedForACookieSignsIn`.
