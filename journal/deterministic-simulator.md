# The deterministic simulator

## Problem

The Spin models cover one SA's counters. The rules on deletion, rekeys, steering and controllers were only
reasoned, and each module's tests replaced its neighbors with fakes. Faults on real processes cost seconds each, hit
a step of a few milliseconds only by luck, and cannot be repeated.

## Structure

The protocol code already took time, randomness and I/O through interfaces, and each interface had an in-memory
implementation for unit tests. The simulator reuses those. A process is an `EventLoop` that forwards to one shared
virtual loop, and can hold or discard its tasks. That gives pauses, crashes and private clocks without a branch in
production code.

A failed `IPSECGW_CHECK` aborts, so seeds run in child processes. Each child runs many seeds, which keeps its heap
warm, and the parent names the seed of a child that dies.

## Making defects visible

The checker of `ipsecgw-load` sees only what peers and tenants see. A lost inbound mark harms nothing until that
very packet is replayed, so the simulator replays each peer's last 64 packets after every activation.

For some rules even that is too rare. A worker that forgets its release fence also needs a front end that still
steers to it. Such rules are checked where they are stated, on store writes and on messages. No check reads the
private state of a production class. The revived owner in [the list of bugs](bugs-found-by-simulation.md) was found
only in this way.

## Choosing faults

The mutants measured the fault generator. The first one drew link faults towards one group of processes, and
mostly for 0.25 to 3 s. It found 12 of the 15 mutants within 2,500 seeds each. Working out what the other three
need led to these changes, made together:

- The far end of a link fault is none, some or all of *each* role. A commit after a seal needs an owner that is
  cut off from witnesses and controllers but not from front ends.
- A fault may end just after an eviction is stored, and may start just after an assignment is.
- Each seed draws its ranges of durations. A release before the acquire needs a stall of over 2 s.
- A run waits for every delayed message before it judges convergence.

The second generator found all 15, those three at seeds 1,095, 2,670 and 3,755. It was given 7,000 seeds, so this
does not show how much each change gained, and some mutants took longer than before: the duplicate IKE_AUTH went
from seed 443 to 1,507. First-failure seeds vary too much to rank two generators.

## Enumeration

All orders of the messages of a rekey and a move are far too many to run with real code, and most differ only in
steps of unrelated processes. With constant latencies, each protocol is a fixed sequence of instants. The
enumeration shifts one sequence against the other in units of one latency, and at each instant crashes only the
processes that send or are sent something. Any other process is in the same protocol state as at its own last step.

A gateway has no command to rekey. Forging a node's report of an expiring SA would have counted as a
renegotiation, so the script reads the stored deadline and places the move around it.

## Cost

A seed is about 6.5 virtual seconds and 20,000 tasks, and takes about 50 ms. Most tasks are heartbeats. The profile
is flat: 22% in the C library, mostly allocation, 10% in the lease manager's scan of 257 leases per tick, and 7% in
OpenSSL. A longer failure timeout would make seeds cheaper, but P3 is a promise about the default. The ledger's
checkpoint delay is drawn from 1 ms to 1 s instead of 5 s, which shortens the wait for convergence and makes
checkpoints race with everything else.

## What it runs and checks

A seed draws the cluster (1 to 5 controllers, 1 to 3 front ends, 2 to 7 nodes with 1 or 2 workers, 1 to 7 failure
domains, latencies, MTU), up to five tunnels at a time, and a subset of each of these lists.

| Operations | |
|---|---|
| Operator | Create a tunnel, delete one and reuse its index, move one, drain and undrain a node |
| Peer | Rekey a child or IKE SA, restart, get another NAT mapping. Short lifetimes add rekeys by either end |
| Replay | Of recent ESP packets or IKE messages. ESP is also replayed after every activation, and at the end |

| Faults | |
|---|---|
| Processes | Crash and restart, pause, isolation, jumps of the wall and monotonic clocks. They hit one process, a failure domain, a role or everything |
| Links | Partition, stall, loss, reordering, duplication up to 3 s late. Each may be one-way or partial, and affect control messages, datagrams or both |
| Outside links | One front end loses any combination of its two inputs and two outputs. One seed in 16 has only this fault, under P3 |
| Store | Outage for some or all controllers, a lagging or coalesced watch, unknown outcomes that are applied up to 3 s late |

Most seeds inject up to five faults at once. Some faults are aimed at the processes that a store write
has just involved in a move, a rekey or a witness change. A seed that is a multiple of four instead crashes,
pauses or isolates one process or one failure domain at a time, which is what P3 covers.

A seed that is 2 modulo 16 has three sites and one lasting network fault: a partition between two sites, controllers
cut off during a drain, a front end separated from nodes of two sites, or a node that loses 30% or all large datagrams.

| Property | When | Rule |
|---|---|---|
| P1, P2, P6 | After every task | As peers and tenant networks see them. All tenants have the same prefixes |
| P3 | Under isolated faults, and in both enumerations | No tunnel is silent for 3 s in either direction, and no peer renegotiates |
| Eviction | Under faults between sites | Only one side of a broken link is evicted, and nobody if only the controllers are cut off. A lossy node is out within 5 s, and stays out |
| Lease fencing | Each store write | Only a lease's holder writes its records, so a paused controller that wakes changes nothing |
| Failure finality | Each store write | A failed owner never becomes live or changes its witnesses |
| Epoch order, SA order | Each store write | Epochs increase, also across reuses of an index. A removed SA never returns |
| SA installation | Each command | An SA is stored first, and never goes to the target of an earlier epoch |
| Release fencing | Each status | A worker never holds a tunnel at an epoch that it has released |
| IKE nonce uniqueness | Each IKE message | No IV encrypts two messages of one IKE SA |
| Configuration | Each outcome | A valid change is not refused, and a confirmed tunnel is stored |
| Liveness | Within 400 s of the last fault | Every tunnel carries packets on its assigned worker, and the store names exactly the running processes. No worker, witness, front end or scheduler holds an extra tunnel, SA, ledger entry or reservation. The same holds after every tunnel is deleted |

A failed `IPSECGW_CHECK` in production code is reported with its seed too.

A script is a run of one tunnel in which every latency is 200 µs. It runs once without a fault to record its
steps: the times of its store writes, IKE messages, commands, statuses, seals and releases. It then runs once for
each fault at each step. A crashed process returns only after the operations have completed.

| Mode | Scripts | Faults at each step |
|---|---|---|
| `interleavings` | A child or IKE SA rekey by the peer, by the gateway or by both at once, with a move that starts at each multiple of 200 µs, from wholly before the rekey to wholly after it | A crash of each process that takes part in the step |
| `takeovers` | Creation and handshake, deletion, reconnection, each rekey, move, drain, failover, and a rekey after about 300 unstored liveness checks | A crash of each controller, and a pause of 1 s, in which it loses its shards and any scheduler lease |

`interleavings` thus covers every alignment of the two protocols. Orders that need one message to be much slower
than others are left to the seeded runs.

Release 0.2.0 had these results:

| Arguments of `ipsecgw-sim` | Runs | Failures | Worst outage under P3, in virtual time |
|---|---|---|---|
| `seeds --count 100000` | 100,000 | 0 | At most 1.9 s |
| `interleavings` | 16,341 | 0 | At most 0.6 s |
| `takeovers` | 1,225 | 0 | At most 0.9 s |
