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
| Nodes of 0.2.0 do not check sources under nested prefixes, and the API accepts those during an upgrade | Open. The packets stay within one tenant's network |

The later change to the flood filter, which added four tests, was read only before it was committed.
