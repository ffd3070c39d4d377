# Auditing the promises

## Problem

`ipsecgw-load` plays its peers with the gateway's own IKE and ESP code, and records no API history. Several tests and
checks had also been changed after they failed. A mistake that both sides share, or a check that was relaxed too far,
would pass unnoticed.

## Method

`make audit` (`tests/audit/`) runs a default cluster in network namespaces, and judges only captures of its two edge
links and the calls of its API clients, in Python.

| Choice | Reason |
|---|---|
| Its own IKE peer, not strongSwan | The checker needs the keys, a 32-packet window, and 12 tenants with the same prefixes. |
| Kernel timestamps for sending too | Python's scheduling then changes the workload, but no measurement. |
| Only delivered packets are replayed | A replay of a lost packet is rightly delivered, and would conceal the loss. |
| Partitions by the sockets in `/proc/PID` | They need no support from the launcher. A new connection works for about 30 ms, so they also flap. |
| API attempts time out after 2 ms, 10 ms or 1 s | Retries with one idempotency key then race with their originals on other controllers. |

## Promises and evidence

Ten runs with eight seeds, two of them with 18 episodes of overlapping faults, covered 2.4 million delivered packets,
240,000 replays, 10,000 moves and 26,000 API changes, at load averages of 70 to 115 on 32 cores. Four passed. Four found no
violation but were invalid, because the generator sent too little before it caught up on delays. Findings 4 and 6 are
the other two.

| Promise | Source | Check | Found |
|---|---|---|---|
| P1: no number is used twice | Brief | (key, number) and (key, IV) of every outbound packet | None |
| P2: no duplicate, no accepted replay | Brief | Every arrival. Replays come from the peer's port and from another | None |
| P3: 3 s, without renegotiation | Brief | Each role killed, paused and cut off for 3.6 s. Idle tunnels are first probed at 3 s | At most 1.8 s, but see findings 5 and 6 |
| P4: moves | Brief | Loss within 1 s of each move and drain; throughput in 500 ms bins | Findings 4 to 6 |
| P5: committed rates | Brief | Worst 10,000 packets outside outages; `full_pool.yaml` with the corrected meter | Findings 1, 4 and 5 |
| P6: isolation | README | Content, VNI and peer port of every packet | None |
| Traffic continues without controllers and etcd | `architecture.md` | All six are killed during moves and rekeys | No loss |
| Tunnels and configuration survive a crash of everything | `store.md` | All 14 processes are killed. The peers never reconnect | None |
| IKE IVs are unique, and a retransmission has the same bytes | `ike.md` | Every IKE message of the gateway | None |
| A read reflects every acknowledged change; a refusal changes nothing; a retry applies once | `api.md` | Linearizability of each resource, with a final read | None |
| Concurrent requests and takeovers admit no excess | `capacity.md` | Five clients compete for a quota of two tunnels | None |
| No log has a secret | `configuration.md` | Pre-shared and ESP keys are searched for | None |

Not covered here: IKE SA rekeys, sequence numbers above 2^32, 100 ms bins, overload, peak rates, the autoscaler, backup
and restore, keepalived, AF_XDP and separate machines. The load is about 2,500 packets/s. The tests that
`docs/testing.md` lists are the only evidence for those.

**The checker can fail.** `tests/test_audit_checks.py` gives it a record with each kind of violation. On real processes:

| Cluster | Verdict |
|---|---|
| `--failure-timeout 3500ms` | P3, in all six faults of nodes and front ends |
| The simulator's mutant `deliver_before_commit` | P2: 9 duplicates. It escaped the first version, which never cut a node off from its witnesses alone |
| A failover restarts the outbound counter and lowers the mark by one | P1: 636 reuses. P2: 9 duplicates |

## Findings

1. **A full pool collapsed in one run of three.** With 155 offices admitted, the survivors of `full_pool.yaml` queued for
   0.86 s, the outage was 13 s and committed delivery 98.3%. The same seed passed with 146 and 151, so admission was at
   the edge of what the nodes carry, and calibration noise decided. Identical nodes measure up to 1.38 times their median.
   Costs now have a margin of 1.3, which takes 23% from a node's stated capacity. Four runs then admitted 111 to 128
   offices and passed. The flood is relative to that capacity, so it shrank too. Four runs do not prove the margin.
2. **Every command took 2 s while the first controller was paused**, because its kernel still accepts connections. The
   first round now allows 250 ms for the TLS handshake.
3. **A default cluster admits only 10 tunnels of 20 Mbit/s.** That is what one front end carries when the other has
   failed, so it is correct. The README now says so.
4. **One healthy node was evicted**, at a load average of 90 on 32 cores, in the 0.4 s in which a controller also lost its
   lease. It cost 98 packets, which the audit reports as violations of P4 and P5 (seed 3). The probable cause is that the
   node got no CPU for `failure_timeout`. The check was not relaxed, so run the audit on a machine with idle cores.
5. **A front end reopened its edge with an old table** when its partition healed, and six tunnels that had moved lost 192
   packets in 0.3 s. It appeared in a mutant's run, whose change is unrelated. A table counted as current while its
   publisher was silent, and also after an old update that TCP had queued. It is now current only once the publisher has
   answered a subscription from after the silence (`FrontendControlTest.UpdateThatAPartitionDelayed...`).
6. **Two mistakes of the audit itself.** "Outages" of 2.9 and 3.5 s came from partitions that were timed before their
   sockets had been listed. Timed from the first rule, the same fault shows 0.3 s. And a bin with no loss and no delay
   over 10.2 ms scored 89.6%, because a burst crossed its end. It now has the bound on delay of the table below.

A strongSwan with 100 connections in five configurations written for the purpose, its default proposals among them, kept
every tunnel through SIGKILL and SIGSTOP of each role and four node deaths 2 s apart. The longest gap was 1.41 s.

## Review of changed tests and checks

| Change | Verdict |
|---|---|
| A later fault extends an outage only if that had not ended | Sound. A tunnel that never recovers fails on the last fault. |
| Exempt periods | Sound for overlapping faults. Starvation or lossy links alone also excused renegotiations and 45 s of recovery. **Tightened** to none and 3 s. |
| `expect_overload` | Sound, given a correct commitment meter. |
| Commitment meter, slow tunnels | The suspicion was right. A delivery beyond the tolerance went uncharged, so an exact policer failed if one packet cost over 100 ms. **Fixed.** |
| Commitment meter, mixed sizes | One bucket charged each packet its costlier dimension, 1.5 times too much for `mixed`. A test that loses 10% of an exact commitment scored 100%. **Fixed** with a bucket for each rate. |
| Machine stalls | Weaker than before by design, but never for loss. The union over all CPUs let 30 stalls of 2 ms excuse a pause of 60 ms. **Tightened** to the stalls of one CPU. |
| A delay costs a bin at most its share of 100 ms | Adopted. One run of 44 packets that crossed the end of a bin after 3 ms scored 69%. Loss, smooth traffic and delays over 10 ms get the same verdict as before. |
| The store's size is sampled later | Right, but a bound of 1.5 between 12 s and 24 s hides most leaks. **Tightened** to 1.2. |
| The crash test accepts any child SA event | One deletion sufficed. **Tightened** to 2,000 created or rekeyed. |
| The crash test overrides capacities | Sound. Admission is not its subject. |
| Restore tests accept `down` | Sound. It also means that no SA survived. |
| The Scapy peer skips duplicate IKE responses | It skipped different responses with the same header too. **Tightened** to identical bytes. |
| The front-end partition test kills the sibling | Sound, and stricter. |
| `node_fault_test` sends `is_steered` | Sound. A shard does the same, and only the final convergence depends on it. |
| The `ike_state` fuzzer runs no step | Accepted, because stored state is authenticated. |
| The `ike_session` fuzzer fails over on demand | No seed had a failover. **Seeds added.** |
| The simulator duplicates nothing after the front end | Sound. No gateway can prevent that. |
| Simulated peers that rebind have liveness checks | Broader than needed: IKE then hides whether ESP alone moves the address. **Added** `tests/scenarios/nat_rebinding.yaml`. |
| Scenarios override capacities | Sound outside `full_pool`, which stays calibrated. They are no evidence for admission. |
| `chaos` and `machine_loss` commit 100 Mbit/s | Stricter: P5 covers every packet. |
| `machine_loss` and `retail_sale` have 8 front ends, not 4 | Accepted. Workloads and limits are unchanged. |
| Short delays extend an outage only next to its losses or its backlog | Sound. Every loss and every delay over 250 ms still counts. |
| A bin that a fault touched is left out of P4 | Sound. The move's other losses still count. |
| AF_XDP tests have two queues, and wait 30 s for the bypass | Sound. One queue has its own test, and the bypass is no promise. |
| `chaos` jumps only controllers' clocks | Narrower, because the injector cannot shift kernel timestamps. No real-process test steps a node's clock. |
| `autoscaling` lost its bound on node-seconds | Nothing checked that the pool shrank. **Restored** as a bound on `final_node_count`, with the original duration. |
| The aggregate test uses generic XDP | Sound. A native program on veth receives no aggregates. |
| `NeedsAccusersInTwoDomains` was replaced | A change of design that P3 requires. One test keeps the rule for several accused domains, and another shows that accusations of 800 ms evict nobody. |
