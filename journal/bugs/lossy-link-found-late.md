# A lossy link was found late, and a lossy front end cost healthy nodes

**Found by** an independent model tester of faults.

## How it showed

With 30% loss toward a node, its eviction took over 5 s in 4 of 8 trials, and up to 11.3 s. With 30% loss from one of two front ends, 3 of 4 trials evicted healthy nodes, up to three, one by one.

## Cause

- A measurement sent its four probes of a round in one burst. Packets that are sent together tend to be lost together, and one gap counts as at most three losses. At 30% the sum then barely grew.
  The simulator loses each datagram independently, so it had missed this. With independent losses, only 3 of 300 runs of the new test failed.
- Each link was therefore found lossy at its own time. A sole report settles after 0.9 s, and evicts the reported end, which is the node.

## Fix

| Change | Effect |
|---|---|
| A measurement sends one probe every 19 ms | The same rate, with a separate outcome for each |
| A worker that misses a probe response sends an empty `loss_probe`, which starts a measurement | Front ends of 0.3.0 ignore it |
| A link with repeated loss starts a measurement of four other links | A front end's own fault shows on idle links too |
| The first lossy link is reported only once no other link is undecided, or after 1.8 s | Without this last change, 1 of 4 trials still evicted a node |

The first three were not measured one by one. With them, the node's loss lasted 0.7 to 2.1 s in 12 trials. With all four, only the front end was evicted in 12 of 12 trials, on both data paths.
In 600 simulated runs the median was 1.9 s and the worst 4.9 s, and none evicted another member. The test is statistical, so no time is certain.

A measurement now takes four sends in each round where it took one.

## Test

`LossyLinkTest`, whose losses come in slices of 1 ms.
