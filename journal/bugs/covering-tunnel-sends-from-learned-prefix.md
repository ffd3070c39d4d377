# A tunnel with a wider prefix can send from a learned prefix

**Found by** a model's review of the documented limits of release 0.5.0. It is open.

**How it shows.** Headquarters has the static route 10.0.0.0/8, and a branch announces 10.1.0.0/24. Headquarters can send from 10.1.0.7, although it could not if the branch's route were static.
Both are in one tenant's network. The packet has a route through its tunnel, as it has for a BGP tunnel that announces the /8. Replies go to the branch.

**Cause.** The table of a covering tunnel's node has only [static prefixes](../routes-and-selectors.md#nested-prefixes).

**Attempt.** A build added each session record's learned prefixes to that table, and marked the covering tunnels. The covering tunnel's spec then named the table.
It failed `WithdrawalWithoutTheStoreLeavesNoOutdatedSpec`: specs and tables are ordered by store revision, so a withdrawal during a store outage never reaches the node.
When the branch's tunnel fails and headquarters carries its traffic, those packets would be dropped until the store returns. That breaks the promise that routes change without the store.

A fix needs a second channel to nodes with its own order, like that of [front ends](../learned-routes.md#routes-on-front-ends). It would also let any BGP device block other offices' sources by an announcement.

**Workaround.** A prefix in the branch's `remote_prefixes` is protected, also beside BGP.

**Test.** `KnownIssueCoveringTunnelCannotSendFromALearnedPrefix`.
