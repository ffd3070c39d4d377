# No strongSwan laptop could sign in to a network with many routes

**Found by** an independent model tester of clients. Release 0.3.0 has it too.

**Symptom.** With 120 IPv4 and 120 IPv6 routes, the laptop logged `fragmented IKE message is too large`, and the API showed its session as `up`.

**Cause.** The last IKE_AUTH response had each route twice, as a selector and as a configuration attribute. That exceeded the 10,000 bytes that strongSwan accepts by default.

**Fix.** The attributes are omitted if both forms together exceed 7,200 bytes, which 255 IPv4 routes do not.

The selectors alone can exceed the limit, as 254 IPv6 routes do, so they are [divided among several child SAs](oversized-child-request.md).
Summarizing them was built and removed: an independent model tester of that fix showed that, with transit, the laptop then reached an office within the summary.

**Test.** `test_laptop_signs_in_to_a_network_with_many_routes`.
