# Requests for child SAs are derived from the policy

## Problem

Release 0.4.0 had eleven open bugs about child SAs, and five left a prefix unreachable while the tunnel showed `up`. Fifteen call sites appended to a stored list of
planned children, steered by four flags, and a plan that was lost never returned. The gateway created overlapping children, merged them, and sent on the newest.
Each fix of [a widened prefix](bugs/widened-prefix-stopped-kernel-strongswan.md) had uncovered another order of messages that failed.

## What the devices do

| Device | Behavior | Source |
|---|---|---|
| strongSwan, kernel ESP | Each pair of selectors is a policy. Its priority is the sum of the prefix lengths, then the protocol, then the ports. Equal pairs belong to the newest child. Only children with exactly that child's selectors share its request ID, and so pass the inbound check | `get_priority` and `add_policy` in `kernel_netlink_ipsec.c`, `alloc_reqid` in `kernel_interface.c`, and `tests/test_child_sas.py` |
| strongSwan, user-space ESP | Looks up the inbound policy by the SA's request ID, so it accepts any child | `ipsec_processor.c` |
| Libreswan 4.10 | One pair for each child. It needs a request that contains its subnets, and reads at most 15 selectors | [Earlier entry](bugs/libreswan-gets-one-child-of-a-wide-selector.md), and the same tests |
| OpenIKED 7.2 | Answers every request with its own selectors | [Earlier entry](bugs/added-prefix-stopped-openiked.md), and the same tests |

## Design

1. The active IKE SA is that of the latest handshake that answers. Each durable step computes the policy minus its children, and requests that difference.
2. A refused request is subtracted too, until nothing else is left. That ends a round, and a backoff starts the next. So a refused prefix delays no other.
3. The gateway merges nothing, and creates no overlap except for the crossing below. It deletes a rekey's predecessor, an excluded child, an answer that lies outside the request, the children that OpenIKED's wider answer replaces,
   and a child that the peer still does not know 30 s after its creation.
4. Nodes send on the most specific pair of the *negotiated* selectors, and then on the newest child.
5. The session's record has what is missing, and the API shows it.

Under a fixed policy each answer shrinks the difference or is a refusal, so the requests converge.

## Options

| Question | Option | Result |
|---|---|---|
| Which children send | Only those of the active IKE SA | Rejected. One device shares its policies among its IKE SAs, so a narrow child of the older one still takes its packets (`NarrowChildOnAnOlderIkeSaOfTheDeviceKeepsItsPackets`). IKE SAs with one peer address have one rank |
| Specificity | From the selectors that nodes check | Rejected. Those are narrowed to the policy, so a shrunk prefix makes a /23 and a /24 equal, while the device still prefers the /24 |
| Shape of a request | One difference of rectangles | Rejected. It splits a prefix in the requests for pairs that have no child yet, and Libreswan then finds its subnet in none. Untouched pairs stay whole and go first |
| | The same list in each round | Rejected. A refused prefix would lead it for ever, and a list of over 15 never passes Libreswan. Lists rotate, and every second round has short ones |
| Former children | Forget them | Rejected. A Libreswan with subnets within a wide prefix can refuse the remainder and accept its exact subnet. The remembered selectors only shape requests, so losing them loses no request |
| Backoff | Exponential from the first refusal | Rejected. A device often gets its new file minutes after the change, and an added prefix was promised a request every 20 to 60 s. That holds for 30 rounds |
| | 20 to 60 s for ever | Rejected. 60,000 devices that narrow on purpose would cause 1,500 key exchanges a second. At the longest backoff it is 94. Both figures are computed |
| The API | A new `state`, `partial` | Rejected. One added route makes every tunnel of its network partial, and a device may narrow on purpose for ever. Programs that wait for `up` would hang, and generated clients refuse an unknown value. `coverage` is a field of its own, and what people read says `up (partial)` |

## Races that remain without merges

- **Crossed exchanges.** If the gateway's request overtakes its response to the peer's, the ends install two children in opposite orders. If those have a pair in common and differ otherwise, Linux
  drops that pair's packets. The gateway rekeys the child of its last response, which makes it the newest at both ends. The simulator showed that two exchanges of the peer on different IKE SAs
  cross in the same way, so those are rekeyed too, one after the other.
  A pending request counts if it merely overlaps, since the peer can narrow it to the common pair, as in 1 of 1,500 simulated runs.
  The rekey has a random delay of up to 1 s. Without it, a simulated device that followed the same rule crossed every one of those rekeys.
- **Children that cross.** With /24 to /23 and /23 to /24, both policies have one priority, and Linux takes the older *policy*, whatever the rekeys. Sending on the newest child lost every ping of the
  common addresses for 60 s on a real kernel. Tracking the age of policies would fail after crossed exchanges. So those addresses count as missing, and get a child that is more specific than both.
- **A DELETE that overtakes the response that created the child.** The peer ignores it and then installs the child. The gateway now replaces the stored response with TEMPORARY_FAILURE, so no retransmission gets the child.
  That was not enough: in 2 of 900 simulated runs the first response was still in flight. So an excluded child that the peer has not acknowledged stays until it is 10 s old.
- **A successor that the peer discarded.** If the peer does not delete a rekeyed child within 30 s, the gateway rekeys the successor. CHILD_SA_NOT_FOUND then deletes it, and the difference is requested.

## Costs

- Each prefix that is added to a live tunnel keeps its own child. At 100 children or 1,024 selectors, further prefixes stay missing until the device reconnects. With 64 remote prefixes that is the 15th route.
- A device that narrows on purpose logs refused requests, and its tunnel has their event.
- A child that the device adds within one IKE SA sends at once, even if it overlaps another. A device with user-space ESP can lose the packets that overtake the response.
  Waiting for a confirmation instead stopped a kernel device's packets for 10 s, and those of a nested child until its next request.
- An expired child whose rekey is unanswered or postponed lives for `dpd_timeout` more. That [cannot be removed](bugs/child-sa-outlives-its-lifetime.md) without a gap on lossy paths, so it is now the stated limit.
