# Removing one route stopped the others

**Found by** an independent test of clients.

**How it showed.** With the generated strongSwan file, a route that had its own child SA was removed. With Linux's ESP, another route then lost packets at each rekey. With user-space ESP, the other routes stopped once the route was added again. `coverage` stayed `full`.

**Cause.** The gateway deletes the child of a removed route. With `close_action = start`, strongSwan then requests one with all its selectors, which the gateway accepted beside the others. That child takes over their policies at the device, and the next one for the removed route is confused with it.

**Fix.** For each child that the gateway deletes, it refuses one request of the next 3 minutes if that overlaps a present or requested child. It requests whatever is missing itself.

| Rejected | Why |
|---|---|
| `close_action = none` in the file | Installed files keep the bug, and `tunnel reset` needs the setting |
| Refusing every overlapping request | A device that has lost a child without a DELETE could not replace it |
| Deleting the older children instead | Each deletion causes another request |

**Cost.** The device logs one refusal. A device that reopens nothing, and within those 3 minutes requests an overlapping child for another reason, is refused once.

**Tests.** `RequestLossTest.ReopeningOfARemovedPrefixCreatesNoOverlap` and `ReopeningOfTheOnlyChildIsAccepted`.
