# A request for hundreds of IPv6 prefixes ended a strongSwan office's tunnel

**Found by** an independent model tester of devices.

**Symptom.** An office had 60 IPv6 remote prefixes, and 220 IPv6 routes were added. strongSwan ignored a request above its default `charon.max_packet` of 10,000 bytes,
and the gateway removed the IKE SA after `dpd_timeout`.

**Cause.** Requests were split by the number of selectors, not by their size. Handshakes and [responses](sign-in-response-too-large.md) were not split at all.

**Fix.** No new child SA has over 7,600 bytes of selectors, whichever end requests it. The gateway requests further children for the rest.
After a response it waits 1 to 3 s, because a strongSwan that reauthenticates requests all selectors once for each old child. Each such request gets the next missing part.

**Cost.** Above 190 IPv6 selectors, a device must accept a second child SA, whose prefixes open up to 3 s later.
A gateway certificate chain of over about 1,800 bytes can still make an IKE_AUTH message with that many selectors too large.

**Tests.** In `PolicyEnforcementTest`: `RequestForAddedPrefixesHasASizeThatDevicesAccept`, `HandshakeWithManyIpv6SelectorsCreatesSeveralChildren`.
