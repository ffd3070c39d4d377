# One eviction rule

## Problem

Version 0.2.0 had a rule for each fault that a test had found: two reporters, a selective front end, a sole witness, an
uncontrolled owner, a guard for front ends, two kinds of rejoin delay. Each looked at one member and its reporters, so none could see that
the reporters were themselves reported. On 17 machines in three sites:

| Fault | Result |
|---|---|
| The link between two sites is cut | Both sites were evicted, 4.3 to 6.3 s |
| The controllers are cut off during a drain | A healthy front end in the scheduler's domain was removed, 7 to 8.4 s |
| A node loses 30% of its packets | Not evicted in 15 s |

The simulator had missed all three. It checked availability only for faults of whole processes, and had no relayed control
messages. With relays, three sites and a check of who is evicted, the old rules failed 161 of the first 200 such seeds:

| Fault | First seed | Failed | Mutant of the new rule |
|---|---|---|---|
| Site partition | 2 | 36 of 44 | `mutual_reports_evict_both` |
| 30% loss, or no large datagram | 18 | 46 of 46 | `lossy_link_ignored`, `return_while_unreachable` |
| Controllers cut off | 34 | 34 of 51 | `cut_off_scheduler_evicts` |
| A front end misses nodes of two sites | 82 | 45 of 59 | `unconfirmed_report_ignored` |

The counts are by the kind of violation.

## The rule

Reports are edges of a graph of the scheduler, the front ends and the nodes. The kept members are an independent set of it.
These definitions of "largest" were compared on paper, and only the last was built:

| Definition | Assessment |
|---|---|
| Most members | Witnesses sample few links, while a front end reports all of its own. The smallest cover of a site partition can be the front ends of both sites. |
| Largest shares of nodes and of front ends, added | Evicting one site ties with evicting the nodes of both, which is the old fault. |
| Their product | Right for a partition, but a search has to remove all of a site's front ends in one step, and they report at different times. |
| Most whole failure domains, then most members | It matches the reserve, which is one domain, and every partial view of a partition has a one-sided answer. |

A dead node must not wait for the reports to settle, so confirmation from two domains still evicts at once. Only kept members confirm.
An owner's reports of silent witnesses are not edges, or a stalled witness thread would evict a node whose workers forward.

## Sites

With several failure domains in each site, the greedy search removed the domains with front ends on both sides first. A `site` setting would not help
under default settings. But a partition breaks only links between the two sites, so the domains form a bipartite graph, and each side is one more
candidate for exclusion. In 500 random partitions of two sites with four domains each, evicting one excluded member at a time:

| Rule | Partitions with evictions on both sides |
|---|---|
| Domains only | 204 |
| Sides, unless one has a node that is down and no reported member that also reports | 4 |
| Sides, if any reporter is a front end or is itself reported. A group counts as down only if all its members are | 0 |

The condition exists because two dead nodes and their witnesses can be bipartite too. Until the first mutual report arrives, a node that two domains
report cannot be told from a dead one, so it is evicted at once on either side. It has lost its quorum, so it forwards nothing inbound anyway.

## Loss

Witnesses could count gaps in the ledger, but idle heartbeats have no numbers, and they would see neither a lossy front end nor a
size limit. Front ends send numbered full-size probes instead: two every 2.4 s or after a late response, and four every 75 ms while the sum
is above zero. A loss adds 5, an echo subtracts 1, and 60 is lossy. By calculation, 30% loss reaches that in about 1 s, and 9% does so
less than once in 10,000 measurements. Only an echo reveals a loss, so a stall adds nothing, and loss behind a queue of 5 ms is ignored.

## What failed

1. **Both sides were still evicted in 8 of 65 site partitions.** The first tie-break preferred a side that has two reporters and reports nobody, as dead nodes do.
   Once one site's nodes were gone, its two front ends made the other site look like that. It now needs a reporter that is no front end.
2. **A hold-down for every unconfirmed eviction** left the survivor of a pool of two without a witness for 2.1 s, and
   seed 91 of `MembershipPropertyTest` lost a ledger. Exempting nodes with an overdue status did not help, because statuses arrive late. Only
   links to front ends need the delay, since joining tests the others.
3. **A healthy front end was still removed, on separate machines only,** when the controllers could receive but not send. Without acknowledgements,
   a busy TCP connection stalls first, so the nodes were not yet overdue. The simulator had cut every link at one instant. With up to 450 ms between
   them it failed 13 of 55 such seeds. The scheduler now has to hear most nodes after the front end's timeout, which delays the removal of a dead one
   by up to 300 ms. Packets do not wait for that removal, but acknowledgements of new SAs do. The 1.5 s of a node was rejected for that reason.
   This is the probable cause of finding 19 in the [audit](promise-audit.md).
4. **One seed with 30% loss took 4.8 s to the first report.** A measurement began only after two responses in a row were lost, and could
   end after five echoes. One late response now sends probes, and one lost probe starts the sum at 20.

## Results

Outage in seconds, with 15,000 tunnels, 8,000 packets/s and calibrated capacities. The 17 machines had a round trip of 4 ms between sites, and
their figures include about 0.1 s between the recorded time of the fault and its start.

| Run on 17 machines | The scheduler's site | Site partition | Controllers cut off for 9 s |
|---|---|---|---|
| 1 | Reaches both | 2.04 | Cannot receive: no loss, no eviction |
| 2 | Kept side | 1.92 | Cannot send: no loss, but failure 3, and delays for 0.12 s |
| 3, with that fixed | Evicted side | 2.27 | Cannot send: no loss, no eviction |

About 1.1 s of each is detection and settling. Mutual reports prove that both ends run, so they could settle sooner. That was not tried.

`scenarios/site_partition.yaml` on 16 cores passed three of three runs, with 2.02, 1.78 and 1.99 s and no loss in the second fault. Two earlier
versions of it failed for their own mistakes: the drain ended before the cut, and a cut that included the store also stopped the API.

A killed node with 40 tunnels was evicted after 149 to 156 ms, against 154 to 157 ms in 0.2.0 (three alternating runs). In six pairs its outage was
5 to 18 ms longer. That arises after the eviction, in a build with many other changes, and was not traced. Nobody was evicted in 40 s on two cores
that also ran eight busy loops.

## Exceptions and delays

- An observer that misses most running nodes is itself cut off, and its reports evict nobody.
- A node that the connected set reports from two failure domains is evicted at once, in up to two domains at a time. Any other report
  must last 0.9 s.
- The last running front end of a group stays, and so does a running node whose ledger could not be sealed.
- An evicted process is held down until it reaches the set again. Repeated evictions double the delay, up to a minute.
