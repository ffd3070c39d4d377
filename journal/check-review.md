# Review of the checks that changed after 0.2.0

A language model that wrote none of the changes made this review. It read every removed or changed line of a test, scenario, mutant,
simulator monitor, checker, verdict, harness, Makefile and lint setting from 05fcbc4 to 5618dee, and compared the test names of both
versions. It ran only the two tests that it repaired. So it says what the checks require, not that they pass.

## Weaker checks that remain

| Check | Before | Now | Reason |
|---|---|---|---|
| `ReachTheStoreWithinItsBudgetAtFullScale` | All writes within 128 KiB/s | The same, but in the first pass of an hour, usage has another 256 KiB/s | Usage records are new, and with one budget that pass took 44 s against the test's 40 s. See `usage-records.md` |
| `PacesEvictionOfManyDomainsButNotOfTheFirst` | Of 30 reported nodes, 6 are evicted at 1.1 s | Of 15, 6 are evicted at 0.9 s and all at 1.1 s | The new eviction rule paces less. The front ends' reports alone can now evict half of the pool in about a second. Those nodes get no packets, so pacing would only lengthen their outage |

## Weaker checks that were restored

| Check | Fault | Repair |
|---|---|---|
| `test_apply.py`, an export has no key | It searched for a key that the test no longer set, so it could not fail | It searches for the current key |
| `LoadsASnapshotWhoseLargePagesTimeOut` | Its bound of 200 calls became 1,000, for smaller pages | It runs both cases |
| Simulator seeds with overlapping faults | New kinds of fault took a sixth of them | 3,600 and 120,000 seeds give the former numbers |
| Revocation in the untimed audit | Traffic after a revocation was never a violation | It is one, 5 s after the usual deadline |
| Void runs of `make acceptance` | Steal time could void a safety violation of the audit, or a renegotiation | Both fail. A failed pytest module can still be void, and its failures are printed |
| `ReachTheStoreWithinItsBudgetAtFullScale` | No pass had one budget for all writes | A second pass has the former limits of 128 KiB/s and 40 s |
| `PacesEvictionOfManyDomainsButNotOfTheFirst` | Its input of 30 reported nodes was gone | `FrontendsThatReportAWholePoolEvictNobody` has it, and allows no eviction |
| `DomainThatAccusesSeveralDomainsNeedsConfirmation` | Reports from one domain evicted no node for 0.7 s, not 5 s | `DomainThatReportsSeveralDomainsEvictsNoNode` requires 5 s while another front end reaches the nodes. Without one, they carry nothing and are evicted |
| clang-tidy | `bugprone-forward-declaration-namespace` did not see libraries' classes | The plugin keeps those that have the name of an undefined class |

## All other changes

| Change | Verdict |
|---|---|
| Limits on outages, throughput and the generator's rate in 56 pytest cases | Moved unchanged. Each has a `timed` variant with the marker `acceptance` |
| The upgrade test, the previous release's store, and `test_bench.py` | Moved to `make acceptance`, which collects them. The upgrade is stricter: it excuses no front end's restart, and changes routes |
| The wait for low steal time, and the marker `exclusive` | Removed. They asserted nothing |
| Subtraction of machine stalls | Stricter: it subtracts a subset |
| Mutants | Stricter: they run in `make test`. The 15 old patches change the same lines |
| A short audit in `make test` | New. The full audit has the same limits and faults |
| Field case 15 and the simulator's enumerations | Stricter: a stalled handshake is no longer restarted |
| `NodeThatKeepsFailingProbesRejoinsWithBackoff`, `IsolatedSchedulerRemovesNoMember`, the dashboard's paging, `test_address_change.py` | Stricter |
| The simulator relays control messages, and its router follows health checks | As strict. It is closer to the product, and no monitor changed |
| Six tests that refused nested prefixes | As strict for the new rule: they refuse equal prefixes, and prefixes inside a pool |
| `AuthorityOfOneTenantAuthenticatesOnlyItsOwnTunnel` | As strict. An identity of two tenants has its own test, and fails closed |
| `AdmitsWhatTheGroupCarriesAfterOneFailure` has two front ends, not three | As strict. `frontend_group_test.cc` covers more |
| Lower commitments in `test_store_size.py`, `test_thread_sanitizer.py` and `test_tunnel_events.py`; a set front-end capacity in the shared cluster | As strict. Traffic and assertions are the same, and none of the targets below uses them |
| The load generator names its ESP cipher | As strict. But scenarios do not pay the larger reservation of a tunnel with the new default ciphers |
| Receivers skip keepalives; longer keys; new messages, fields, names and signatures | As strict |
| Tests of ledger hedging, the old lifetime clock, withheld reports, and stores from before 0.2.0 | Removed with their mechanisms. The new clock and the new eviction rule have tests |
| Existing scenarios, `.clang-tidy`, sanitizer suppressions | Unchanged |

## The new acceptance targets

None sets a capacity, and `make acceptance` runs each three times. Test modules ran once until this review.

| Target | What fails it | Qualification |
|---|---|---|
| `frontend_loss` | No refusal, under 80 tunnels, under 99.9% of any commitment, an outage over 1 s | Two front ends, so it does not test uneven hashing |
| `noisy_neighbor` | A flood under twice the read rate, under 99.9% of any other commitment | The read rate is that of a bare socket for each front end |
| `site_partition` | An outage of 3 s, any loss in the second fault, a drain that ends before it | Delays under 250 ms in the second fault pass. No bound shows that the first fault took effect |
| `test_large_tenant` | Any loss, a p99 of 20 ms, an eviction, an outage of 1 s, too few applied updates | Only 8 of the tenant's 1,000 tunnels have the most SAs. Its traffic is inbound, and its devices ignore the gateway's requests |
| `test_noisy_neighbor`, TCP | Under 90% of the commitment, a flood under 99% of 350 kpps, a round trip under 30 ms | It enlarges strongSwan's receive buffer, without which TCP misses the rate even with no flood |
| `test_interrupted_handshake` | 10 s, or a second IKE_SA_INIT | |

## Defects in the product

The review also read handshake backups and claims, credential uniqueness, record checksums, watch gaps, shared route tables,
longest-prefix routing, the eviction rule and restorable gateway IDs. It looked for violations of P1, P2 and P6, lost records, and
failures beside 0.2.0.

| Defect | State |
|---|---|
| A backup could give a deleted tunnel's handshake, and so its keys, to another tunnel with the same credential | Fixed, with a test. See `handshake-backups.md` |
| A front end that was evicted for lossy links stayed the nodes' egress | Fixed. No simulator fault checks the eviction of a lossy front end |
| Nodes of 0.2.0 do not check sources under nested prefixes, and the API accepts those during an upgrade | Fixed later. See `nested-prefixes-during-upgrade.md` |

The later change to the flood filter, which added four tests, was read only before it was committed.

## Second review: the direct path, standbys and shared commitments

Another language model that wrote none of the changes read the changed checks and the benchmark from 3dc050c to e0eabdf, and compared the test
names of both versions. It ran the tests that it repaired, and the audit (`promise-audit.md`). Nobody reviewed its own repairs.

### Weaker checks that remain

| Check | Change | Consequence |
|---|---|---|
| `node_death`, `fast_move` | They now set the nodes' capacities too, on both paths, because the direct path's calibration refuses them | Traffic and limits are the same. They are no evidence that a calibrated pool admits these tunnels. `node_death` states about 2.6 times a direct node's calibrated packet rate |
| `full_scale` | It names the direct path | `make acceptance` no longer runs it on the relay |
| Minimum `loss_ratio` of an untimed scenario | It applies only if the generator sent 99% | On a slow host, `make test` can pass `full_pool` without overload. The timed variant still requires both |
| Simulator seeds | The same number now covers three kinds of cluster, and half of the crashes close their connections | The relay has a third of its former seeds. The enumerations run only on the relay |
| `RejectsCorruptedIpv4HeaderAndVxlanPayload` | Removed with the AF_XDP edge | The steering program's check of the IPv4 header has a test. But the direct path does not verify VXLAN's UDP checksum, which `security.md` now says |
| Frames from a bond's member | Removed with the XDP program | No test runs the direct path on a bond, although `configuration.md` permits it |

### Weaker checks that were restored

| Check | Fault | Repair |
|---|---|---|
| `NodeFaultTest` | The relay had 4 of its 12 seeds | Each of the three modes has all 12 |
| `test_edge.py` | Nothing checked that a killed front end leaves no program attached | It counts the interfaces' programs |
| `test_large_tenant.py` | The rewritten tenant is larger, but its devices ignore requests. The 1,000 devices that answer each change of selectors were gone | A second test has them, with the same limits |
| The benchmark's void trials | Only this gateway's search repeated them. A stall of `ipsec-secgw` or of `fan_out_4` could raise a ratio | Both cases of a ratio repeat them, except those from memory |

### All other changes

| Change | Verdict |
|---|---|
| Restore tests pass `--revive all` | As strict. That is the former behavior, and the new default has its own test and an asserted refusal |
| `test_apply.py` allows password hashes in an operator's export | A change of design. The password itself is still refused there, and a tenant's export has the former check |
| The change-over with keepalived declares four restarts as faults | A new test, and `operations.md` states that loss. It bounds each by 3 s, not by the documented tens of milliseconds. The other upgrade tests declare none |
| `check_data_path()` counts bytes on the relay | A new check, which can fail on either path |
| The two retargeted mutants | They remove the same conditions in the renamed files |
| The refusal of AF_XDP without addresses | Moved to `test_direct_cluster.py` |
| Field case 10's NAT zeroes the UDP checksum | Sound. Its stateless rule corrupted a zero checksum, which RFC 3948 recommends. The other interop tests keep the checksums |
| `test_kernel_esp.py` allows one protocol error for each dummy packet | Sound. Linux's `esp_input_done2()` returns `-EINVAL` for a dummy, and `xfrm_input()` counts every negative result as that error. Only a lost dummy could conceal a wrong ICV |
| The audit's partitions spare metrics | Stricter otherwise: no new connection works, and the outage includes the injector's start. Nothing in a local audit reads the metrics |
| The generator reads on a timer | As exact. Every transport gives kernel timestamps, from which delays and outages are computed |
| A test packet's filler is a window of one text | As strict in practice. Every byte is still compared, and 1 in 32,768 pairs of packets has the same filler |
| `test_kernel_drops_flood...` expects `worker_rate_limit` on the direct path | As strict. That is the steering program's reason, and the bound is the same |
| `test_inner_packets.py` flushes the router's IPv6 cache; `test_edge.py` sets the route's MTU on the nodes | Sound. Both follow from which machine sends |
| `ScaleRunTest`: a failover acquires at the eviction, not after it | A change of design, and still exact |
| The field cases set a front end's rate on the direct path | Sound. It only lets `fill_pool()` fill the pool, and no assertion changed. On both paths the front ends are then full, and not the nodes |
| New pinned seeds for the mutants | As strict. No mutant was removed |
| Tests of the backlog clock, the path selector and zero-copy | Removed with their mechanisms |
| `frontend_loss`, the simulator's monitors, the rollback, and tests that run on both paths | Stricter |

### The benchmark

| Question | Answer |
|---|---|
| Is all of the gateway's CPU time counted? | Its processes, etcd, its NAPI threads and `ksoftirqd` are. Interrupts on an idle core and `kworker` threads are not. They would raise `unattributed_cores`, which is reported and was negative |
| Is `ipsec-secgw` treated fairly? | Yes on `mixed`. It needs to meet no limit on loss or delay, and has a quarter of the tunnels, no VXLAN and no replay check |
| And on `bulk`? | This gateway's links carry a run as one GSO frame in both directions. AF_XDP cannot, so `ipsec-secgw` gets single frames. The ratio includes that offload, and needs a network that keeps runs together |
| Are trials hidden? | No. Each is printed and is in `summary.json`. A figure comes from the first of up to 14 falling loads that counts for 0.7 s and then for 3 s, so it may not count every time |
| Do the ratios follow their definitions? | Yes. The worker from memory runs its witnesses on its own thread, so it pays for the ledger's code but not for its system calls |

## Third review: seven checks that changed for 0.5.0

A language model that wrote none of them read these changes since 099c18d, and ran the tests that it added. Nobody reviewed its repairs.

| Change | Verdict | Repair |
|---|---|---|
| The rekey of a laptop's first child is no renegotiation if a fault fell in its sign-in, or in the 3 s before | Sound for that fault, because P3 covers only acknowledged tunnels. But it also excused a rekey that a fault caused minutes later | A fault over 3 s after the sign-in ends the exemption |
| `session_monitor.cc` checks only a record's first proposal | As strict. A later proposal meets a first copy only if the standby was named after the first proposal, which the rule permits. `commit_before_copy` fails on a first proposal | |
| `measure_store_writes` omits the usage status | Weaker. Nothing would have noticed a scheduler that rewrites that record all the time | `IdleClusterWritesTheUsageStatusOnceAnHour` |
| The heap check of `store-outage` omits the checkers' records | The bound is stricter, because mapped blocks now count. But it freed the IKE monitor's IVs just before the store returns, when an old record is most likely to repeat one | The monitor keeps them, and the check subtracts the size of its table |
| Mutants with a `Test:` line | As strict for the product: the test must pass without the patch and fail with it, and a filter that matches nothing fails. `cut_off_scheduler_evicts`, `return_while_unreachable` and `reused_index_without_vni_check` no longer show that random runs reach their defects | None. Each change of the simulated code invalidated their seeds |
| `controller_outage_witnesses` no longer kills the node | Weaker. The step was wrong, because the killed witnesses could hold standbys. But then no real standby took over from witnesses that the store never knew | `test_replaced_witnesses.py` spares the standby, and replays a packet that only those witnesses recorded. It has one tunnel and no time limit |
| `noisy_neighbor` has 14 flood threads | As strict. The flood's rate and its minimum are the same | |
| `noisy_neighbor` names the direct path | Weaker on purpose. The relay lost its flood filter, and P5 no longer covers floods there (`guarantees.md`) | None |
