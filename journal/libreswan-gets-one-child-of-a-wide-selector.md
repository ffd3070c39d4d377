# A passive Libreswan gets only one child SA within a wide selector

**Found by** an independent model tester of the fixes for [children within a wide selector](reauthentication-dropped-narrow-children.md).

**Symptom.** Libreswan 4.10 had the subnets 10.1.0.0/24 and 10.1.2.0/24 with `narrowing=yes`. The tunnel had 10.1.0.0/16 and `peer_address`. Only the second subnet got a child, in three of three handshakes.
The tunnel showed `up`, and no event reported a refusal. With both subnets as the tunnel's prefixes, each gets a child. Release 0.3.0 was not run.

**Cause.** Libreswan answers the request of `plan_remaining_children` for the remaining addresses with TS_UNACCEPTABLE, which is final for an optional request. Why it refuses was not traced.
It may narrow only for the connection that owns the IKE SA, and switch to another only on an exact match.

**Open.** No fix was attempted. Trace the refusal with Libreswan's debug log, and try one request for each remaining range. If it needs exact selectors, the gateway cannot discover them,
and can only report that the children cover a part of the prefix.

**Test.** `test_gateway_creates_each_libreswan_child_within_a_wide_selector`, which `make acceptance` expects to fail.
