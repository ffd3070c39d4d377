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

## The second audit: certificates, laptops, redundant tunnels and tokens

The audit gained laptops that sign in with certificates from a pool of six addresses, two pairs of redundant tunnels, and
clients that revoke users, certificates, prefixes and tokens. Its revoked devices ignore the gateway's DELETE and keep
sending, which strongSwan never does. Seeds 101 to 104 had 28 episodes of overlapping faults, 1.8 million delivered packets
and 5,600 moves. All four passed. The longest outage was 0.42 s for a node and 1.25 s for a paused front end.

| Promise | Source | Check | Cases | Found |
|---|---|---|---|---|
| A lease is never held twice | `remote-access.md` | A session holds it from its handshake to its revocation or its last packet, whichever is later | 1,000 reuses | None |
| A revoked or deleted user, or a revoked certificate, stops at once | `remote-access.md` | No packet passes 1 s after the response, or after the end of a fault that overlaps it. The next sign-in is refused | 1,023 | None. The latest packet was sent after 20 ms |
| A removed prefix stops without the device | `sessions.md` | The same, in both directions | 363 | None |
| Redundant tunnels deliver no packet twice, and a move or failover withdraws nothing | `sessions.md` | P2 to P5 over both tunnels of a pair | 25,000 packets on a tunnel that shares the prefix | None |
| A revoked token stops at once; a token sees only its tenant | `security.md` | Lists and foreign paths, then a read and a deletion after the revocation, on random controllers | 3,744 requests | None |
| Acknowledged changes survive | `api.md` | Linearizability, as before | 12,733 | None |

Devices are probed every 0.2 s, which is the resolution of the revocation times. With the revoking request left out, a real
cluster's record had violations for users, certificates and prefixes.

These promises have only their own tests as evidence:

| Promise | Test |
|---|---|
| Passwords, limits on guessing, MOBIKE | `test_remote_access.py`, `test_roaming.py` |
| The gateway as initiator, withdrawal of a dead device's routes, a new PSK on a live tunnel | `test_sessions.py` |
| A large packet is never lost silently | `test_inner_packets.py`, `test_path_mtu.py` |
| `apply` is idempotent, and an invalid file changes nothing | `test_apply.py` |
| Tunnels survive an upgrade and a rotation of the master key | `test_operations.py` |
| One tenant's configuration does not affect another's devices | `test_tenant_isolation.py` |

### Findings

7. **A tenant could lock out or capture another's devices** in four ways: with a copied authority and `peer_id`, a copied
   gateway name, the device's address as `peer_address`, or 32 old tunnels with its `peer_id`. See `certificates.md`.
   Remote access was not affected, because only a `gateway_id` selects an endpoint. One bit still leaks: whether another
   tunnel has a given `peer_id`. Closing it means either no `wrong_key` event for devices that send no `gateway_id`, or that
   event for every tenant with the `peer_id`.
8. **A device whose address changed stalled while the controllers or the store were down.** The limit on an unverified address
   allowed three times the received bytes, a tenth of what a TCP download needs, and nothing could end the check. Controllers
   that reach the store now answer each report, and a node without an answer suspends the limit (`test_address_change.py`).
   A plain timeout was rejected, because a device that names a third party would only have to wait. A store that is full
   still answers, so the limit stays in that case.
9. **A wrong suspicion: path MTU after a rekey and a move.** The target does lack it. Behind a kernel router with an MTU of
   1,400, a node without the report either has its packet fragmented by the front end, or loses one packet and learns the MTU from
   the router's new message. Raw ESP over IPv6 always takes the second way, on both edges.

### Review of tests and checks that changed after `ad12805`

| Change | Verdict |
|---|---|
| The checker's delay baseline | Unchanged on one machine. **Weaker** on several: the threshold of 10 ms rises to the p99.9 delay before any event, at most 100 ms. It excuses no loss, and no event can raise it. Quote `baseline_delay_ms` with such results. |
| `full_scale.yaml` spares two busy nodes from the drain | **Weaker**, and made after one seed in four failed. **Reverted**, and the drain itself was changed (`full-scale.md`). |
| The rest of `full_scale.yaml` | Stricter: two rounds of moves during rekeys, and a minimum of planned traffic on each node. Sizes, rates and the three failures are unchanged. It asserts the promises, not the goals. |
| `node_kib_per_tunnel` is sampled before the traffic | **A smaller figure under the same name.** The old one is `peak_node_kib_per_tunnel`. |
| A fault is recorded for a tunnel that is still connecting | Slightly weaker: its losses count as an outage, which must end within 3 s. |
| Timeline, buckets of the stall log, slower polling of nodes, closing a peer before its deletion | No effect on a verdict. |
| The store's size | The form at `ad12805` was weaker than its predecessor: a median against a maximum of a value that swings twofold. The present form is stricter for records (1.05, not 1.2) and bounds the history and the file. It would miss writes that grow less than twofold without growing a record. Accepted. |
| `thread_sanitizer.supp` | Unchanged. It names libraries, except `race:deliver_completions`, which also hides `ControlStream::queue_envelope` on that thread. By reading, its queue is under `read_mutex_`. The scenario has no certificate or laptop. |
| The audit, Scapy and `packet_path_test` expect a decremented TTL | As strict: the comparison is still exact. |
| `FollowsAStoredRequest...` is split; `SendsRequestsToTheEndpointThatEspReported` runs the exchange first | A change of design. Both outcomes are asserted. No test had the control plane down: finding 8. |
| `AuditLogDropsItsOldestEntries` marks its entries as an operator's | As strict. |
| A cookie lasts for its minute; the IKE queue's burst includes the reserve; 413 needs 3 MiB | Each follows a changed limit, and is still exact or beyond it. |
| A controller may be added to an inventory | A new feature, with a test of the case that is still refused. |
| `test_api.py` and `test_tenant_access.py` accept calls on absent targets | Weaker for those calls only, whose successful responses are not checked there. |
| The dashboard's markup test uses entities, not tags | Accepted. The API now escapes tags, and the test adds Trusted Types. |
| `test_suites.py`, the simulator's IKE monitor | Stricter: rekeys by the gateway, and the IVs of fragments. |

## The third audit: separate machines

The audit can now [record a deployment](../docs/testing.md#auditing-a-deployment), and its peers rekey IKE SAs in both roles.
The deployment had 13 VMs with 2 vCPUs: three with a store member and a controller, three front ends behind the audit's load
balancer, and seven nodes. The links were user-space tunnels with an MTU of 1,500 and a round trip of 2 to 3 ms. A fourteenth VM
sent about 5,000 packets/s through 55 tunnels, three of them with further shapes: rare bursts, fast bursts and small packets.

Each run with faults lasted 350 s and had 22 or 23 of them, most for 7 s. An outage counts from the start of the command that
injects the fault, which overstates it by up to 0.5 s. Three kinds were declared `severe`, so P3 to P5 do not cover them: 20%
reordering, the power loss of every machine, and (seed 201 only) a front end that is cut off from two failure domains.

| Seed | Code | Verdict |
|---|---|---|
| 200 | `d9478e1`, no fault | No loss in 270,000 packets. Invalid, because no logs were supplied |
| 201 | `d9478e1` | **Failed:** findings 10, 14 and 16. The power loss of everything was also wrongly dated as repaired before the cluster was ready |
| 202 | First fixes, on one machine | Passed, under the outage rule that was later reverted |
| 203 | First fixes | **Failed:** findings 11, 12, 13 and 17 |
| 203 | Those fixed | **Invalid:** the final API reads overflowed the capture ring. The reverted rule hid finding 14 |
| 204 | `b5a0440` | **Failed:** finding 15. The reverted rule hid finding 14 |
| 205 | `52cf763` | **Failed:** findings 12, 14, 15 and 18 |
| 206 | `a2670a6` | **Failed:** findings 15 and 16. It also showed finding 19 |
| 207 | `775b866`, the final code | **Passed** |
| 301 | `775b866`, `make audit` on one machine | **Passed** |

Seeds 204 to 207 had the same faults. The final code was run once on separate machines, and findings 16, 18 and 19 are not fixed, so another
seed can fail on them.

### Promises and evidence, seed 207

| Promise | Evidence | Found |
|---|---|---|
| P1, P2, P6 | 1,781,345 delivered packets, 207,066 replays, 43,074 IKE messages | None |
| P3 | The faults below, during 2,871 rekeys of child SAs and 778 of IKE SAs | At most 1.58 s, and no renegotiation |
| P4 | 3,960 moves, with drains, and 1,002 bins | No loss |
| P5 | Every packet outside an outage | No loss |
| The API is linearizable, and admits no excess | 5,437 acknowledged and 2,769 refused changes, 11,087 reads | None |
| Revocations apply at once, and no lease has two holders | 827 revocations, 611 reused leases, 1,764 uses of tokens | None. One took 6.3 s during a fault |
| No log has a secret | The logs of the ten surviving machines | None |

| Fault | Outage, s |
|---|---|
| Node: destroyed, paused, cut off from other nodes, cut off, receiving nothing | 0.24, 0.32, 0.37, 0.43, 0.49 |
| Front end: destroyed, paused, sending nothing, power loss | 0.44, 0.47, 0.51, 0.57 |
| Front end: cut off from the outside, receiving nothing from controllers | 1.30, 1.58 |
| A controller's machine, a front end and a node are cut off together | 0.62 |
| One store member and controller: destroyed, power loss | 0 |
| All three: power loss, paused, isolated, cut off from the members in one direction or both | 0 |
| Every clock steps back 2 h, and three nodes' then step forward 5 h | 0 |
| 20% of the packets between members are duplicated | 0 |
| `severe`: 20% are reordered and 10% duplicated | 2 packets fell behind the peer's window |
| `severe`: every machine loses power for 2 s | 4.6, with no new handshake |

Still not covered: keepalived, AF_XDP, overload, the autoscaler, backup and restore, and sequence numbers above 2^32.

### Findings

10. **After a backward step of its clock, a process did not reconnect to the controllers.** When they lost power, two healthy front
    ends were removed and three nodes evicted, which cost 2,963 packets. The first guess was gRPC's backoff. But those five stayed
    disconnected, and were exactly the machines whose last step had been backward. Debian's Abseil waits until an absolute
    `CLOCK_REALTIME`, so gRPC's timer threads slept for the size of the step. A spurious wakeup would wait again, and a restart
    costs an outage. `monotonic_wait.cc` replaces Abseil's weak wait function (`test_system_clock.py`).
11. **Members were removed while they reconnected.** After a partition of all controllers, the first status made every other member
    count as silent for 7 s: 115 and 138 packets. A controller now allows 5 s after its own start or isolation. The first fix counted
    any direct message, and failed: the scheduler judges by statuses, which may be relayed (`KeepsSilentMembersWhile...`).
12. **A front end that returned passed its health check too early,** before it had rejoined or had the table: 28 to 354 packets. This is
    finding 5 behind a load balancer. `most_nodes` now stays failed for 0.6 s longer (`HealthChecksTest`). The first version did so
    at a cluster's start too, and failed 1 of 8 runs of `test_master_key_is_rotated`. The second trusted a table whose publisher was
    cut off together with the front end.
13. **Behind a load balancer, a front end that was cut off from the outside remained the nodes' egress** for the whole fault. It now
    ignores probes once it has sent for 0.9 s without receiving (`IngressMonitorTest`). One that receives but cannot send is undetected.
14. **A paused front end delivered 100 to 300 old packets when it resumed,** which is an outage of 7 s. On one machine a sibling kills
    it first. It now discards its queued input after a stall of 2 s (`PacketThreadStallTest`). The batch that it was processing
    when it stopped can still leave late.
15. **Tunnels were rekeyed early after the controllers' clocks stepped back,** 3 to 8 in a run, without loss. A running controller
    absorbs a step slowly, so it was 2 h ahead of one that had restarted. A new controller now adopts the others' lifetime clock.
    It takes the last heartbeat before its first shard, so a delayed heartbeat or one skewed controller can shift it.
16. **INVALID_IKE_SPI for an IKE SA that the gateway proposed.** A request that follows the peer's rekey response at once can
    arrive before the new SA is stored. The gateway sends the unprotected notification, and answers once it has the SA. Nothing is
    lost, and RFC 7296, section 2.4, forbids a peer to conclude a failure from it. The audit counts those that precede the SA's first
    protected message, 98 in the last run. In seed 206 a copy arrived 11 ms after that message, which it reports under P3.
    The session's record now lists the proposed SPI, and no controller refuses that.
17. **A mistake of the audit.** A laptop's IKE_AUTH response was lost in a partition. The gateway rightly used the SA, for which the
    audit had no key, so it reported 28 violations of P6.
18. **Open: after the power loss of every machine,** one tunnel once resumed 3.07 s after the cluster was ready. The audit allows 3 s.
19. **Open: 9 packets of two tunnels were lost** 0.4 s after the end of a partition in which no controller could send to the members,
    with drains pending. That is within P5, and the cause was not found.

### Two old outages

Neither run could be repeated, so both causes are probable and not proven.

| Outage | Probable cause | Fix |
|---|---|---|
| 1,622 ms after a front end lost power ([run 16](separate-machines.md#runs)) | The generator dated a health check from its end. If the machine fails between its response and its FIN, the check passes at its timeout of 1,000 ms, and then lasts 600 ms. The fault's time adds up to 25 ms | A check counts from its start (`EcmpGroupTest`) |
| 4.1 s after a front end was killed ([chaos](bugs-found-by-chaos.md)) | The last loss came 0.3 s after its replacement opened its ports. That happened 300 ms after it joined, even if overloaded nodes had not yet accepted it | It waits until each node answers or is silent (`GivesANodeTimeToAccept...`) |

### Review of tests and checks that changed after `d9478e1`

Two reviewers who did not write the audit's own changes, the first three, read them.

| Change | Verdict |
|---|---|
| A late packet ends an outage once a later one has arrived | **Weaker. Reverted,** and finding 14 was fixed. It remains as the figure `resumption_seconds`. |
| An unprotected notification is not a reused message ID | As strict. It uses no key. |
| Packets to a device whose handshake timed out | They must decrypt, and match its VNI and pool. Within that pool the check cannot tell whose they are. |
| The demo below 8 cores has a quarter of the rate, one controller and one front end | **Weaker** on such machines, and made after 4 of 10 runs on 2 cores violated P4. Unchanged from 8 cores. |
| The store's size | Stricter for records (1.02). It first missed a growing number of writes, and now bounds them at 4.5 per rekey. |
| The upgrade test declares the stops of two 0.1.0 front ends as faults | Sound. That release has no handover, as the changelog says, and each outage must end within 3 s. Those seconds can overlap the first drain, and the checker is that of 0.1.0. The other procedures declare no such fault. |
| In large pools, the generator shares the front ends' cores, with fewer threads | No rule changed, but figures from before and after are not comparable. |
| Generators run in their own session, and leave the starved core | As strict. The gateway's fault is the same. |
| A drain may name a node that is already draining | As strict. It still waits for the drain. |
| `BoundsConcurrentMovesToOneWorker`; the quotas of `test_tenant_access.py`; tunnel indexes in unit tests | Each follows a changed limit or design, and is still exact. The simulator keeps dense indexes. |
| Re-encryption skips a secret that no key decrypts | A change of design, with its own test. The refusal of a controller without the key is still tested. |
| Fragment and prefix-table tests observe behavior, not removed accessors | As strict. |
| Stale reads no longer excuse a revoked token | Stricter. |
| `make test` runs its steps in another order | The same tests run. No existing scenario file changed, and no test is skipped. |

## The fourth audit: the direct path, standbys, transit and inside addresses

Two further tenants with the same prefixes have three offices each. Each office also sends to the next one, and pings its inside address.
Those packets are replayed like the others, and P1 to P6 apply to them. The runs shared 32 cores with other work, at load averages of 40 to 70.

| Seed | Path | Code | Delivered, replayed | Moves | Worst outage, s | Verdict |
|---|---|---|---|---|---|---|
| 401 | Direct | `ed7255c` | 312,946, 37,356 | 1,272 | 0.28 | **Failed:** finding 20 |
| 401 | Direct | That fixed | 469,726, 63,900 | 1,464 | 0.42 | **Failed:** finding 21 |
| 401 | Direct | Both fixed | 351,415, 43,116 | 1,381 | 0.44 | Passed |
| 402 | Direct | The same, with 14 episodes of overlapping faults | 727,297, 107,643 | 2,074 | 1.22 | Passed |
| 403 | Direct | `e0eabdf` | 451,871, 66,222 | 1,400 | 0.31 | **Passed** |
| 404 | Relay | `e0eabdf` | 430,807, 64,167 | 1,406 | 1.24 | **Passed** |

No run lost a packet outside an outage. The audit ignores delays under 250 ms, so it understates the outages that a standby keeps shorter than that.
A fault can also hit a drained node or the idle front end, and then shows nothing. Shared commitments, overload, ECMP, diagnosis and usage records are not covered.

### Findings

20. **A replayed ping was answered twice,** three times in one run. The owner replied before the request's mark had committed, and then
    failed, so the replay was new to its successor. ICMP errors had the same fault. Every reply now waits for the mark
    (`RepliesToThePeerOnlyAfterTheMarkCommits`), and follows the tunnel if it moves meanwhile.
21. **An evicted node sent one ESP packet to the port of a replay.** It resumed after a pause, and a front end that was cut off had
    kept steering to it. Its backlog had a copy of a packet that only its successor had seen, so it took the source for the peer's new port.
    Outbound packets now wait until the new endpoint's mark commits, which a failed owner's never does (`SendsToANewEndpointOnlyAfter...`).
    Sending to the former endpoint meanwhile was rejected, because after a real NAT rebinding those packets would be lost.

## The fifth audit: zones, outages, rollbacks, BGP and laptops

| Choice | Reason |
|---|---|
| A BGP speaker of its own, with the kernel's TCP behind a TUN interface | Its segments pass through the audit's peer, so the record has them, and the time at which each change left. BIRD's would be inside strongSwan's SAs, whose keys the checker lacks |
| Four routers and four laptops, each in its own tenant with the same addresses | A route or a lease that leaks between tenants then changes which packets arrive |
| The faults of a sequence stay until its end, and each has its own 3 s | That is how the manual states P3 for zones and outages. The repair must lose nothing |
| Rollbacks follow the last change through the API | Every acknowledged change is then in the copy of the disks, so the final reads still check it |
| Devices reconnect 4 s after the restored cluster has a scheduler | It stands for their dead peer detection. Until then, their packets and replays reach the old state |
| `make test` keeps the former workload (`--static-only`) | A busy machine delays the audit's own Python by up to a second, which the limit on route changes does not allow |

### The promises of 0.5.0

"Audit" means that the record of `make audit` is checked against the promise, on each data path. A test is the only evidence for the others.

| Promise | Source | Checked by |
|---|---|---|
| P1: no sequence number or IV is used twice, through any faults and rollbacks | Brief, `guarantees.md` | Audit: every ESP packet and IKE message. Not above 2^32 |
| P2: no duplicate and no accepted replay, through the same | The same | Audit: every arrival, with transit and inside pings |
| P6: no packet reaches another tenant | README | Audit: content, VNI and port of every packet, with equal prefixes, pools and identities |
| P3: 3 s and no renegotiation when a process is killed, paused or cut off | Brief | Audit, `processes` |
| The same for a zone and then a node | `guarantees.md` | Audit, `outages` |
| The same without a store quorum, for nodes in turn, a front end, and every controller but the last. Rekeys go on | `store-outage.md` | Audit, `outages` |
| The same for one node without controllers | `guarantees.md` | Audit, `outages` |
| P1 to P6 for laptops | `guarantees.md` | Audit, with certificates |
| P4: loss under 0.1% and throughput within 10%, in moves and drains during rekeys | Brief | Audit, in bins of 500 ms. The scenarios have 100 ms and higher rates |
| P5: committed packets arrive, and concurrent requests exceed no quota | Brief | Audit, without overload. `full_pool.yaml` and `noisy_neighbor.yaml` have that |
| Tunnels return after a crash of everything, without a handshake | `guarantees.md` | Audit, `processes` |
| After a rollback, tunnels work at the latest when their devices reconnect | `guarantees.md` | Audit, `outages`, with no, some and all processes restarted |
| Acknowledged changes last, reads are linearizable, a refusal changes nothing, a retry applies once | `api.md` | Audit, also through outages and the loss of a zone |
| A BGP session and its routes outlast moves, deaths and store outages | `bgp.md` | Audit: no reset, P3 to P5 on a learned route, and equal bytes in every retransmission |
| A route change applies within 1 s, also without the store. A source needs a route | `bgp.md` | Audit: packets from and to a prefix that comes and goes |
| The gateway advertises the network's routes and no others | `bgp.md` | Audit, without transit. `test_bgp.py` has transit |
| A revoked user, certificate, prefix or token stops at once. A lease has one holder | `remote-access.md`, `security.md` | Audit |
| A token sees only its tenant. No log has a key | `security.md` | Audit |
| Changes are refused without a quorum, or in a full store | `store-outage.md` | `test_store_faults.py`. The audit's clients only repeat them |
| An outdated controller completes no handshake | `store-outage.md` | `test_outdated_controller.py` |
| Route selection, filters, quotas, malformed and flooding BGP peers, IPv6 | `bgp.md` | `test_bgp.py`, `test_bgp_routes.py` |
| Nodes answer BGP keepalives without controllers | `bgp.md` | `test_bgp_faults.py`. The audit's outage is shorter than a hold time |
| Passwords, lockouts, groups, probes of sessions, roaming | `remote-access.md` | `test_remote_access.py`, `test_session_conflicts.py`, `test_radius.py`, `test_roaming.py` |
| RADIUS sign-ins survive a controller. Accounting and Disconnect | `radius.md` | `test_radius.py` |
| Operators' rights, the audit log, secrets at rest, core dumps | `security.md` | `test_tenant_access.py`, `test_security.py`, `test_core_dumps.py` |
| A VNI reaches no other tenant after lost writes | `security.md` | `test_vni_rollback.py` |
| An unverified address gets a limited amount | `security.md` | `test_address_change.py` |
| Lossy links, outside links, clock jumps, backups and restores | `guarantees.md` | `degradation.yaml`, `test_outside_links.py`, `test_system_clock.py`, `test_store_backup.py` |
| The profiles work on Windows, macOS and iOS. DPDK works on a physical card | | Nothing, as the manual says |

### Findings

The first three runs of `outages`, one on each data path, all failed at the same moment: the end of the partition of a zone that had a controller and a front end.

22. **A controller that returned from the partition failed tunnels over from placements that were 12 s old.** Its front end learned of the failed nodes by UDP, and told it
    before its TCP connections had resumed. The new tenures had no counters, so one to three tunnels got new child SAs and lost up to 2 s. Only a controller that had just
    started waited for the nodes' inventories. Now one that has heard under half of the nodes waits 3 s, or for the store (`PartitionEndTest`).
    The first version waited only if the report came before the nodes' statuses, and one of ten partitions still replaced a child SA.
    Repeating the first audit was rejected: each connection first delivers its queued statuses, whose digests match the old placements.
23. **One tunnel then lost every inbound packet for 30 s,** until a front end failed. That controller had given its front end another worker for an epoch that the others
    had already activated. The activated placement won in every mirror, but the front end took only later epochs, and no command follows an activation.
    It now follows an activation of its own epoch too (`ActivePlacementReplacesAnotherWorkerOfItsEpoch`). The record does not show a front end's table, so this cause
    was inferred from the code: only that front end's share was lost, through four rekeys.
24. **The zone's front end reopened with its old table,** and lost packets for 0.15 s. The [chaos scenario](bugs/slow-failover-in-chaos.md) has the same bug.
25. **Two effects of a busy machine on the audit itself.** At a load average of 170, its peer answered rekeys a second late and refused those that crossed its own, so lost child SAs
    were replaced 6 s after overlapping faults. And an UPDATE waited a second in the TUN interface. A route change is now timed from when it leaves.
26. **A client of the audit ended a run** when it chose to drain a tunnel that had no node during its failover. It now skips that tunnel.
27. **Open: without the store, a node that [receives nothing](bugs/node-without-input-without-a-scheduler.md) keeps its tunnels.** The audit's store outage now leaves that one fault to the known issue's test.
28. **A mistake of the audit.** It required a route change to apply between two faults while every controller was down, which the manual excludes.
29. **Another.** After a rollback with every process restarted, one device's handshake timed out in two of three runs, although the capture has the gateway's response after 12 and 22 ms.
    The device never retransmitted, because ESP packets kept its `recv()` from timing out. They had probably also filled its socket's buffer, which dropped the response. It now retransmits by the clock.

### Runs

They shared 32 cores with other work, at load averages of 110 to 280. No run violated P1, P2 or P6, or the API's history. "Too few" means that a slow host left a count of cases below its minimum.

| Seed | Faults | Path | Code | Worst outage, s | Verdict |
|---|---|---|---|---|---|
| 501 | `processes`, without routers and permanent laptops | Relay, direct, DPDK | Before the fixes | 1.17, 0.45, 0.98 | Too few; finding 25 and too few; passed |
| 502 | `processes` | Relay | The same | 0.99 | Finding 25 |
| 502 | `outages` | Relay | The same | 30 | **Failed:** findings 22 to 24 |
| 503 | `outages` | Direct, DPDK | The same | 2.1, 1.3 | **Failed:** finding 22 |
| 504 | Five partitions of a zone | Relay | 22 and 23 fixed | 1.02 | **Failed:** finding 24. No child SA was replaced |
| 504 | The same | Relay | All three fixed | 0.70 | No loss at any repair. Finding 26 |
| 506 | `outages` | Direct | The same | 0.69 | **Passed** |
| 506 | `processes` | DPDK | The same | 0.38 | **Passed** |
| 507 | `outages` | Relay | The same | 1.30 | No violation, but too few uses of tokens |
| 508 | `processes` | Direct | The same | 0.35 | **Passed** |
| 508 | `outages` | DPDK | The same | 18 | **Failed:** findings 27 and 28 |

**The checker can fail.** Seven changes to the record of seed 503 each caused a violation: a second delivery after a rollback, a laptop's sequence number used again, a packet
in another VNI, a reset of a BGP session, a foreign route, inverted route changes, and a tenant that was missing after a rollback.
