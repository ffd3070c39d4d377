# Without a scheduler, a node that receives nothing is not failed over (open)

**Found by** the [audit](../promise-audit.md), with `outages` and seed 508. Without a store quorum, a node lost its input from every member and could still send. Its tunnels were down for 18 s, until the repair.

**Cause.** The scheduler chose to evict it, but could not store that. A front end declares a failure only if the node's witnesses do not hear it, and they still got its rounds (`FailurePoller::has_objection`).

**What was tried.** No fix was attempted. Two were considered:

- Ignoring the witnesses' objection. It is what keeps one front end with a broken link from failing healthy nodes.
- Letting a node that gets no acknowledgement stop its rounds, or say so in them. It looks sound, but each node on the smaller side of a one-way partition would do it too, so it needs its own simulated faults.
