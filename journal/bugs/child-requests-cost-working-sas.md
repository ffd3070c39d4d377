# Requests for missing child SAs cost working ones

**Found by** independent tests with scripted devices, and a review of RFC 9370.

| The device | Before | Now |
|---|---|---|
| Ignores the request | Lost its IKE SA after each handshake | Loses it once, and once more if the next change has not removed the cause |
| Deletes its IKE SA after the request | The same | Loses it twice, since one deletion may be a reauthentication |
| Keeps one child, or any fixed number | Its prefixes alternated every 2 s | Keeps as many as it can, and no more are requested |
| Deletes the new child, or answers TEMPORARY_FAILURE or STATE_NOT_FOUND for ever | A request every 2 s | The backoff of a refusal |
| Accepts only one pair of prefixes in a request | One pair worked | Gets each pair in the second round, 1 to 3 s later |
| Has one IKE SA for each prefix | Endless refusals, and a failed `diagnose` | Gets no request |

**Cause.** [Derived requests](../derived-child-requests.md) assumed that each answer shrinks the difference or is a refusal. Nothing remembered what a request had cost.

**Fix.** `child_request_losses.cc` attributes a lost SA to the request before it, and restricts further requests. The hard part is coincidence, because a wrong restriction leaves a prefix missing.

- A timeout may be an outage. It suspends requests until the next change only if the device sent new requests meanwhile, or has not answered such a request before.
- One deleted child may be an administrator's doing. The gateway restores it, and concludes only if that costs another child and both deletions recur after a backoff. A device that keeps one child ends with the one that it had chosen.
- Single pairs in every round would give a strongSwan that gets its new file late one child for each pair, up to the limit of 100. So only the second round continues with single pairs after an acceptance.

**What failed.** Counting every child of the device's other IKE SAs broke `UnconfirmedWiderChildOnAnOlderIkeSaStopsNoPrefix`, in which the device never got that child. Only children that overlap none of the requesting IKE SA's count.
Concluding after two deletions left a prefix without a child until `tunnel reset` in simulator seeds 279, 5527, 8087 and 8711, where an administrator or a reload deleted a child just after each of two requests.
Such a deletion came as little as 0.2 s after the response, so its delay does not identify it. Four coincidences in a row still restrict the requests wrongly.
Replacing an ignored request with an empty one under the same message ID would save the first IKE SA, but breaks RFC 7296, section 2.1.

**Cost.** A device with a limit of children loses a working one twice, for a few seconds each. A device that lacks prefixes on purpose gets up to 32 more requests in the second round, and one or two more in every second round after it. If the first request that a device ever gets falls into an outage longer than `dpd_timeout`,
it gets the next one only after a change. A device that replaces a child without a DELETE is not recognized. The session record has new optional fields.

**Tests.** `RequestLossTest`.
