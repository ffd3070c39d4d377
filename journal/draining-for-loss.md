# Silence seals a node, and loss drains it

## Problem

A front end reported a lossy link like a silent one, and the scheduler sealed the node. So a statistical verdict had an irreversible effect, and [each false one](eviction-rule.md#loss) had got its own exception:
reference links, a second sum, deferred reports, and verdicts that outlived an owner. Six known issues remained. The threshold had to stay at a sixth of the round trips,
and a flood on a policed link [evicted one node after another](bugs/flood-on-a-policed-link-evicts-nodes.md).

## Design

A front end now reports what it measures, and `LossJudge` in the scheduler compares the reports. A node is drained by planned moves, which may use the failure reserve. It returns when its loss has ended.

| Question | Option | Verdict |
|---|---|---|
| How sensitive? | One sum that rises above 2%, with a verdict at 400 (a loss adds 49) | Chosen. By calculation, 30% loss takes 0.5 s, 8% takes 2.5 s, and 1% reaches it in about one measurement of 20,000 |
| Whose loss is it? | A verdict for each link, without its ratio | Beside 6% on all links, a node that loses 30% looks like the rest |
| | The ratio too. A link must lose 2.5 times as much as most links of its front end, or a front end as much more than a sibling | Chosen |
| Fault or flood? | Police each node at its capacity | It does not cover a policer below that capacity |
| | No drain for some minutes after one whose loss ended | A real fault elsewhere would wait as long |
| | Measure the empty node again. If its loss ends, spare the nodes that are lossy by then, for as long as they stay so | Chosen. A flood moves once |

Only one failure domain is drained until it has been measured again, which takes 6 s. A link that drops every large datagram can stop the ledger's rounds, and with them the moves.
A worker whose rounds stall therefore fails the probes, and is sealed for silence.

## Front ends

An evicted front end used to lose every packet until its load balancer noticed. A reconnection window therefore kept slow ones as members, but only while no tunnel moved and the scheduler stayed.
Nodes now accept an evicted front end's packets for 30 s, and only stop answering its probes, so it withdraws without a loss. The network's uid in each packet makes that safe. The window is gone.
The scheduler evicts a front end only while a sibling is connected, so no new message was needed.

## Cost

A node that loses 30% carries traffic for a few seconds longer than before, and a large one for as long as its drain takes. A second lossy domain waits for the first. If the other nodes have no room, the node stays, and the log says so.
