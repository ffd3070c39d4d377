# One lost datagram made the gateway forget a MOBIKE update

**Found by** an independent model tester of the promises.

**Symptom.** An idle office moved to a second uplink while the first still worked, and the gateway's first check was lost. Packets kept going to the old address, and the tunnel showed `up`.

**Cause.** The retransmission was answered from the old address, which ended the check. A device sends UPDATE_SA_ADDRESSES only once.

**Fix.** The IKE SA stores the announced address, and checks it up to ten more times, and then once for each request from there.
The limit keeps one forged update from directing checks at a third party without end.

**Cost.** Other requests of the gateway wait up to 11 s behind the checks of an announced address that receives nothing.

**Tests.** In `PathCheckTest`: `AnnouncedAddressIsCheckedAgainIfTheOldOneAnswers`, `ChecksOfAnAnnouncedAddressEndUntilItSendsARequest`.
