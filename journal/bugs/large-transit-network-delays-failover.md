# A large transit network delayed other tenants' failovers

**Found by** an independent model tester of limits, in release 0.3.0.

## How it showed

One tenant had transit and 1,000 tunnels of 64 prefixes. On 3 cores, another tenant's failover took 8.2 and 11.4 s while 150 of those devices sent
liveness checks. It took 3.6 and 4.5 s during an `apply` of those tunnels with 10,000 routes. Without transit it took 0.3 s at most.

## Cause

Tenants take turns between tasks, and these single tasks grew as products of limits:

| Task | Work | Now |
|---|---|---|
| Each IKE step, and `device-config`, derived the tunnel's selectors | 64,000 prefixes × (64 own + 250 of the network) | A few searches for each of at most 128 summaries |
| Each change of a prefix discarded the list of all prefixes | 64,000 insertions | The mirror keeps one ordered set per network, and changes only that prefix |
| Each changed tunnel, in the store's listener | Selectors from 10,000 routes, and 64 × 10,000 comparisons | Binary searches in lists that are built once per change of the network |
| The same, to notify the other tunnels | 64,000 visits | One visit per tunnel and revision |

A summary is the longest prefix that contains the first and the last prefix of its group, so the prefixes between them need no visit. The selectors are the same as before.

A cache of each tunnel's selectors was rejected: one changed office would invalidate 1,000 entries, each as costly as before.

## Tests

`NetworkSelectorsTest.TimeDoesNotGrowWithTheNumberOfOffices` and `TransitSummariesOmitOwnAndCoveredPrefixes`.
