# Review of the replaced tests

## Problem

Release 0.5.0 redesigns several mechanisms, and replaces their tests. Whoever changes a mechanism can weaken its test without noticing.
A model that wrote none of the changes compared each expected-to-fail test of 0.4.0 with its replacement. No person has reviewed these verdicts.

It read both tests and their fixtures, and listed every test name that disappeared. Where a replacement had other steps, it ran the old steps on the new code.
It did not run the replacements against 0.4.0, and it used no mutants. So "as strict" rests on reading: the test has the same fault, asserts the same outcome or more, and has a positive control.

## Known issues that lost data, leaked or gave a wrong answer

| Issue of 0.4.0 | Replacement | Verdict |
|---|---|---|
| A lost member still forwards a VNI | `test_lost_network_of_lost_members_reserves_its_vni` | Stricter: real programs, and the old tenant's packets still flow |
| Unnoticed rollback after the front ends restart | Same name | Stricter: it requires the detection. It needs a surviving node, as the old test did |
| Sealed ledger used twice | `SealedLedgerIsUsedOnce` | Stricter: both directions |
| Lost members used while the repaired store is down | Same name | **Weaker**: it sets `store_generation`, as the design requires. The default case is a known issue again |
| Tenants without uids | `LaterTenantGetsNothingOfAnEarlierOneWithItsName`, `TenantsThatHaveHadOneNameGetDifferentUids` | As strict together. No one test goes from an old backup through a restore |
| Outer fragments | `PacketThatCannotBeRefusedIsDroppedAndCounted` | Stricter: both sides of the limit |
| Forged ICMP error | `test_icmp_error_keeps_the_mtu_of_a_vtep` | Stricter: it shows that the error arrived |
| Damage without a checksum | `ValueWithoutAChecksumIsDamaged` | As strict |
| Usage after old disks | `BillingCountsEachPacketOnceAcrossARestore` | As strict for usage entries, which replace the merge. The hourly sum lacks what the store lost |
| Request applied twice after a merge | `test_store_with_another_history_gets_a_backup_only_as_a_whole` | It passed if the repeated request failed for any reason. **Corrected**: it checks the status |
| Audit entries of a namesake | `test_tenant_sees_no_audit_entry_of_another_with_its_name` | Stricter: it checks the leak and the order |
| Usage in a wrong hour (2) | `CountsInTheCurrentHourAfterEveryClockWasAhead`, `CountsTrafficOfAnOutageInItsOwnHours` | As strict, and stricter |
| Front end that reaches only its group | Same name | As strict, with the responders that the design requires |
| Router that filters a node's source | Same name | Stricter: checked load, restart and repair |
| Only router of a specific route | `MultipathRouteDoesNotHide...`, `test_only_the_routes_to_the_responders_decide` | As strict for the new promise: a route counts only if a responder lies behind it |
| Nested child SAs | `PacketsTakeTheNarrowerOfTwoNestedChildrenInEitherOrder` | Stricter: packets instead of counts |
| Two IKE SAs with unequal children | `TwoChangesReach...`, `WiderChildOnAnOlderIkeSa...` | Stricter assertions, but other steps. **Corrected**: two tests have the old steps, and pass |
| Stale IKE SA | `RequestLeavesAStaleIkeSa...`, `NarrowChildOnAnOlderIkeSa...` | The second lacked the other port. **Corrected** by a test that passes |
| Widening deletes a child early | `WideningThatCrossesAnExchange...` | Stricter |
| Discarded successor | `SuccessorThatThePeerDiscardedIsReplaced` | It lacked the gateway's own rekey. **Corrected** by a test that passes |
| Packet with DF on a path without ICMP | `..._on_a_pppoe_path_without_icmp` | **Weaker**: a path of 1,492 instead of 1,400 bytes. The old test still fails, and is expected to fail again |
| Path to a VTEP without ICMP | `test_packets_reach_a_vtep_on_a_path_without_icmp` | Stricter, with the `underlay_mtu` that the design requires |
| Reclaimed sign-in | `SignInThatIsDelayedForTwoMinutesStaysConnected` | Stricter: it checks the client |
| Identities (4) | `IdentityTest`, `CertificateAuthTest`, `ListFilterTest` | As strict or stricter: each has the old assertion |
| Link that is down at the start | `test_vrrp_backup_that_starts_without_a_carrier_is_unhealthy` | Stricter: it checks the health verdict |
| Source address of another link | `DeprecatedAddressOfTheNamedInterfaceRemainsTheSource` | It lacked the route with `src`. **Corrected** by a test that passes |

## Other changed tests

| Change | Verdict |
|---|---|
| Scripted runs had no P3 monitor at all after a second node's crash | Weaker than needed. **Corrected**: the limit of 3 s applies again, with one rekey. The worst outage in 1,626 runs was 0.8 s |
| The P3 monitor excuses the rekey of a first child SA | The design requires that rekey, and the fault precedes the acknowledgement. But an excuse applied to any tunnel for ever. **Corrected**: it names its tunnels, and expires 3 s after their acknowledgement |
| Pools of two nodes or two domains rekey after one failure | **A regression of P3**, although 0.4.0 documented three domains as an assumption. Expected to fail. A new test shows that three domains of 3 to 7 nodes keep their SAs |
| The seeded workload no longer drains a node if fewer than three domains remain | **A regression of P3** within the assumptions of 0.4.0, which 7 of 10,800 seeds had found. Expected to fail |
| `RefusesAClusterThatWasGivenUpDuringAStall` is deleted | **A regression for acknowledged writes**: a running controller no longer polls for a repair. Expected to fail |
| A step of a node's clock now moves its usage | **A regression**: 0.4.0 ignored it. Expected to fail |
| The ledger's convergence test skipped 10 of its 30 seeds, whose owner gave up | **Corrected**: it runs until 30 have converged |
| The ledger's property test no longer requires that every seed recovers | Follows the design, since claimants can split the votes. Its floor of checked counters remains |
| `MovedBucketRefills...` waits 300 instead of 100 µs | Only its setup, for the longer protocol. The limits are unchanged |
| `check_acknowledged_child` exempts a child of another lineage | Follows the design. The tests require the replacement |
| No restore test had a retired VNI, a deleted endpoint or a revoked user | **Corrected** by two tests that pass. The refusal for a retired VNI can now follow earlier changes of that restore |
| A stop no longer waits for a sibling that starts | The design withdraws that promise |
| A paused member fills the store again | Weaker: changes are refused until a controller shrinks it. The old test raced with the controller, so it is not restored |
| Merges of child SAs, histories and usage; eviction of the oldest session; learned MTUs; mixed releases | The design replaces each promise. The merges were checked by name, not line by line |
