# A passive Libreswan gets only one child SA within a wide selector

Superseded by [derived requests](../derived-child-requests.md), which says what holds now.

**Found by** an independent model tester of the fixes for [children within a wide selector](reauthentication-dropped-narrow-children.md).

**Symptom.** Libreswan 4.10 had the subnets 10.1.0.0/24 and 10.1.2.0/24 with `narrowing=yes`. The tunnel had 10.1.0.0/16 and `peer_address`. Only the second subnet got a child, in three of three handshakes.
The tunnel showed `up`, and no event reported a refusal. With both subnets as the tunnel's prefixes, each gets a child. Release 0.3.0 was not run.

**Cause.** Libreswan answers the request of `plan_remaining_children` for the remaining addresses with TS_UNACCEPTABLE, which is final for an optional request.
Its debug log shows why. It compares each of the request's eight prefixes with each connection. The connection that owns the IKE SA matches a selector that contains its subnet (`NARROWER-THAN`).
Any other is a template, which matches only a selector within its subnet (`WIDER-THAN`, "use TS, but must fit within END"). So it refused 10.3.0.0/23 for its subnet 10.3.0.0/24.

**Open, with no fix possible in the gateway.**

| Option | Result |
|---|---|
| One request for each remaining prefix | The log has that comparison for each prefix, and each fails |
| Probe with a narrow selector | Tried with 10.3.0.5/32 as a prefix. Libreswan created a child for that one address, and so did not reveal its subnet |
| Request every prefix of each length | Libreswan accepts only a guess that is no wider than its subnet, and reads at most 15 selectors a request. That is 18 requests for the /24s of a /16 and over 4,000 for its hosts. For IPv6 it has no useful bound |

The gateway cannot tell this device from one that has a single subnet, so it cannot report a missing child either. The generated file has the tunnel's own prefixes and is not affected.

**Test.** `test_gateway_creates_each_libreswan_child_within_a_wide_selector`, which `make acceptance` expects to fail.
