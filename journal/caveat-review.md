# Which documented limits are faults

## Problem

Release 0.2.0 had answered several faults with a sentence in the manual. So each "Limits" section and each caveat in the text of `docs/` was
reread with one question: is it a wrong result, a loss or a leak under default settings? The known gaps of the latest changes got the same
question. The verdicts come from reading, and a row says so if its fault was reproduced.

A clear refusal past a stated limit is not a fault. Nor is a missing feature, a cost in time, or the effect of a setting that is off by default.

## Faults that are fixed

| Caveat | Verdict and reason | Fix |
|---|---|---|
| `is_ready` and the dashboard ignored a lost store member, and a full store | Wrong result: the next restart in turn could end the quorum | Controllers [poll every member](readiness.md). `test_store_faults.py`, `test_dashboard.py` |
| A record cut to its first byte read as empty | Wrong result: a tenant without quotas, or a sealed ledger without counters | It is [damaged](record-checksums.md), except for traffic totals (below). `RecordCodecTest` |
| A 403 or a read of a secret had no audit entry if the store or scheduler was down for 5 s | Loss, also for as long as the store was full | `AuditOutbox` logs the entry and retries until it is stored. Refusing the read was rejected, because an export is most needed without a store. `StoreFaultTest` |
| A front end that received from the outside but could not send there lost its share | Loss until the repair | Front ends probe each other's outside links |
| A laptop had to start again if a controller died during its sign-in | Loss of the sign-in | [Handshake backups](handshake-backups.md) |
| With a deposed controller and its active backup, one handshake's keys could reach two tunnels | Wrong result (P1) | Each handshake is [claimed in the store](handshake-backups.md#claims). `TwoHoldersTest` |
| Probes were small, so a link that dropped only large datagrams went undetected | Loss until the repair | Loss probes have the link's full size |
| A front end that could not reach several failure domains lost its share of their packets | Loss until the repair | One reachability rule evicts it |
| Outbound packets that waited were not charged | Wrong result: traffic above `peak_rate` | They are charged |
| Twenty wrong passwords from any addresses locked out a user | Loss of service that a stranger could cause | The addresses of the user's last four sessions are exempt |
| A group had no limit until the scheduler had seen one of its front ends | Wrong result: commitments that nothing carries (P5) | Such a group [admits nothing](frontend-admission.md). `FrontendGroupTest` |
| Calibration ignored the interface's speed | Wrong result (P5) where the link is slower than the CPU | A reported speed [bounds the capacity](frontend-admission.md). `test_interface_speed.py` |
| After a stall, the flood filter overestimated flows | Loss (P5) for a flooding tunnel, and over twice the true count in `above_fair_share` | Estimates [allow for stalls and GRO](flood-filter.md#commitments-on-a-host-that-stalls). `FloodLimiterTest` |
| A restore brought back revoked tokens, users, keys and CRLs | Leak | The store's [credentials win](store-restore.md#revocations), and what it lacks is refused. `test_store_backup.py` |
| `apply` was charged to the rate limit after it ran | Leak: 16 concurrent requests tested 16,000 guesses of another tenant's key | It is [charged first](shared-credentials.md). `test_tenant_access.py` |
| A partition between sites of several failure domains evicted members of both | Loss that the gateway causes. Reproduced in 204 of 500 random graphs | The rule [infers the sites](eviction-rule.md#sites). `ReachabilityGraphTest` |
| Without `max_peak_rate`, a tenant could create an uncapped tunnel beside a capped one | Wrong result | A token cannot exceed the highest rate that its tenant has. A limit at the highest locked rate was rejected: it adds nothing, because the tenant can use its faster tunnel. `test_preserved_settings.py` |
| An export omitted users' passwords | Loss when a cluster is rebuilt from it | An operator's has their hashes, and only an operator can rebuild a cluster. Ciphertexts were rejected, because the new cluster has another master key. `test_apply.py` |
| A chunk with 1,280 usage accounts omitted new ones | Loss. Reproduced: 568 of 3,000 tunnels had no usage | A report has at most 128 tunnels, and waits on its node until its chunks have room. `TrafficTotalsTest` |
| A deletion that etcd omits from a watch was noticed 250 ms late | Leak: a revoked token worked that long | Each read [waits for the verification](watch-gaps.md). `OmittedEventsTest` |
| After a damaged record, a creation could fail with "already exists" | Wrong result: the scheduler's model still had the record | The scheduler renews its lease, and so loads the store again. `DamagedConfigurationTest` |
| Two strangers' addresses could lock a user out of every new address | Loss of service. Reproduced | Each of 256 groups of networks has exempt attempts. That doubles the sustained rate of guesses to two a minute, and raises their burst from 20 to 532. `PasswordThrottleTest` |
| Unreachable VTEPs filled the neighbor table, and `make install` left the socket buffers small | Loss for other tenants | Both kinds of installation have the kernel settings, now with a million neighbors. Not reproduced, because those limits are global to a host |
| An `Idempotency-Key` did not outlive a key rotation | Wrong result: a repeat ran again | Request IDs use the cluster's first key. A token's secret must not, because that key may have leaked, so such a repeat fails with `already_exists`. `ReencryptionTest` |
| ESP that waited was not charged | Wrong result: up to a tunnel's buffer passed above `peak_rate` | It is charged once it is authenticated |
| A tunnel's `drops` omitted those of front ends | Wrong result: under a sustained excess the count was too low | Front ends report them by tunnel and network, except those of sockets and of the relay's flood filter |
| A device moved by MOBIKE after it had answered the gateway's IKE rekey, and the controller died before that answer | Loss of the session | The rekey is also repeated to the new address, a bounded number of times |
| A relay front end saturated in `frontend_loss.yaml` | Wrong result (P3, P5) | It [admits a fifth less](frontend-admission.md), and the generator no longer has it wake a thread for each packet |

## Faults that remained open then

| Caveat | Verdict and reason | What remains |
|---|---|---|
| Calibration does not know a link whose speed the kernel does not report at the start, or the outside link of a keepalived standby | Wrong result (P5) where that link is slower than the CPU | The operator must set `capacity` |
| A flood of over 1,024 flows on one front end | Loss of other tenants' committed packets | It needs filtering upstream. Spoofed sources suffice, or 61 networks with 17 destinations each |
| The flood filter can drop committed packets of the flooding network | Loss (P5). A quiet tunnel can share the limit of a flood to over 16 destinations. A rule outlasts its flood by tens of milliseconds, or by a stall of the front end | A socket filter has no state and no clock |
| A flood from a tunnel that commits over half of a front end overflows its queue at first | Loss (P5) for other tenants, for about 300 ms in virtual time | Its burst allowance and sampling margin leave little capacity to drain the queue |
| On a badly overloaded host, forgeries from a peer's own address can exhaust its failure budget | Loss (P5) of that tunnel's inbound packets | [Probably](flood-filter.md#commitments-on-a-host-that-stalls) a stall turns them into a burst |
| Outside links are probed only as far as the group's other machines, and only with a scheduler | Loss, if the fault is further out, or with `addressing: local`, which has no probes | Probes to outside targets |
| Without a controller for 1 s, a node sends everything to an unverified address | Leak: a key holder can direct encrypted traffic at a third party | Deliberate, because the alternative stops each roaming device for the outage. [No rule gives both](unverified-addresses.md) |
| A chunk of traffic totals that is cut to exactly one byte reads as empty | Loss without an alert | Indistinguishable while 0.2.0's records must be read |
| Unstored audit entries are in one controller's memory, up to 1,000 per tenant | Loss if it dies during the outage, or past that limit | Only its log has them, from at most 5 s after the call |
| Totals and usage omit a failed node's last 3 s, and more if the scheduler fails too | Loss of counts, always in the tenant's favor | The ledger would have to carry the counts |
| Above 500 TLS handshakes a second from one address, that address's new connections fail. etcd's ports have no limit | Loss of access for clients behind the same NAT | Clients cannot be told apart before the handshake. etcd is on the trusted network |
| An internal link that loses under a sixth of its round trips evicts nobody | Loss until the repair | A lower threshold is no fix. An eviction costs an outage and the failure reserve, and cures nothing if the whole network loses 3%, as in `chaos.yaml`. It needs a comparison between members, and so loss rates in their reports |

## Not faults

| Caveat | Reason |
|---|---|
| The outages and losses during the faults in `guarantees.md`; new SAs after overlapping faults | Within P3, or beyond its one fault. P1, P2 and P6 hold |
| P4 fails on 8 cores, and at 10 Gbit/s on a busy host | The stated assumption of free cores is not met. It is speed work |
| Store recovery loses SAs and recent writes when most disks are gone; a damaged record loses its content | The data is gone, and the loss is reported |
| Records that 0.2.0 wrote last have no checksum | None can be added without changing revisions. Each gets one at its next change |
| Reads with the role file's token may be stale; a list is not a snapshot; `apply` is not atomic, keeps omitted fields, and its dry run reserves nothing | Defined behavior. Staleness and each failure are reported |
| Retention: 100,000 audit entries, 256 MiB of usage, 16 events per tunnel, and demand history in memory | Stated bounds. Usage has only 3 days at 60,000 always-busy tunnels, and an earlier `from` is refused |
| Events are lost beyond 1,024 waiting tunnels; a handshake that names no tunnel is only logged | Diagnostics, which recur with the next attempt |
| Totals are up to 33 s old; the dashboard's search omits sessions | A delay that `traffic_time` shows, and a missing feature |
| A refusal reveals spare capacity, and response times reveal load | Inherent in admission on shared machines. Neither names another tenant |
| Deleting a token keeps the tokens that it created; a new key or password keeps established sessions | Rotation without an outage depends on both. Each has a revocation |
| A stale CRL locks nobody out, and there is no OCSP | Its revocations still apply, and it is reported |
| VXLAN, the internal link and metrics are unauthenticated | The security model trusts those networks |
| An offer of only SHA-1 with MODP-2048, and SHA-256 with MODP-1024, follows the device's KE group | Both need an opt-in |
| Limits on SAs, selectors, fragments, request sizes and rates | Refusals above what devices bring |
| A flood that fills the link, or over 15,000 spoofed IKE_SA_INIT a second | The first is outside the machine. The second delays only new peers |
| Shares are per worker, and each front end applies a limit in full | They affect only traffic above commitments, and the worker enforces the limit |
| The autoscaler does not forecast; fallbacks reserve commitments only; front ends are not scaled; AF_XDP is calibrated on sockets | Commitments hold, or admission refuses |
| Hashing overloads a front end with a probability below 1% | A stated assumption of P5, at full commitment after a loss |
| A summary selector admits sources that no route has | They are in the same tenant's network, and `selectors` narrows it |
| A failover forgets byte counts, and may forget the path MTU | It costs a rekey, or one more ICMP message |
| `overcommit`, `vxlan_gro`, generic XDP, turning off `raw_esp` | Off by default |
| A handshake starts again if its controller and the backup both die | Two faults within one handshake, and no acknowledged state is lost. Any number of copies has such a case, and [each costs](handshake-backups.md) every flood's share again |
| A stranger in the user's own group of networks, or in all 256, can lock out a new address | Before the check, the user cannot be told from a guesser there. So any bound on guesses refuses both |
| An IPv6 path that drops ICMP loses large packets | The path loses them, against RFC 4890, and does so for any sender. Fragmenting every packet at 1,280 bytes would break the paths that drop fragments. Probing (RFC 8899) is a missing feature |
| `ETag` can differ between releases, and changes when a secret is encrypted again | A 412 changes nothing and asks for a new read, and a tag never matches wrongly. Release 0.2.0 hashes fields that it does not know in another order |
| Absent features, deviations from the RFCs, and untested devices | Stated in `compatibility.md` |
| What the simulator, the load generator and ThreadSanitizer do not cover | Limits of the evidence, not of the gateway |

## The review for 0.5.0

Every page of the manual was reread with the same question, except those about tests and results. The tables above were not updated: [the known issues](../docs/known-issues.md) list what is open today.

| Caveat | Verdict | Result |
|---|---|---|
| `apply --prune` took `tunnels:` for `[]`, and a renamed resource stayed deleted if its creation failed | Loss. Reproduced | [Fixed](bugs/prune-lost-resources.md) |
| `cluster wait` did not wait for a lost node | Wrong result. Reproduced | [Fixed](readiness.md). `test_wait_fails_while_a_node_is_lost` |
| Removed RADIUS servers got no Stop | Loss. Reproduced | [Fixed](radius.md), also for a deleted endpoint. `RemovedServerGetsEachStopAndCanDisconnectNothing` |
| The `store` commands asked only the members for the generation | Wrong result. Reproduced | [Fixed](store-generations.md). `test_store_commands_learn_of_the_repair_from_a_controller` |
| `tunnel diagnose` failed a silent VTEP if another answered | Wrong result, because a working router may be silent. Reproduced | It is `unknown`, and named. `test_vtep_that_answers_no_probe_is_named_but_not_failed` |
| A wider static prefix admits sources that another tunnel has learned | Wrong result within one tenant's network | [Open](bugs/covering-tunnel-sends-from-learned-prefix.md) after an attempt |
| A controller's death loses entries of the connection log | Loss | [Fixed](bugs/connection-log-loses-entries-with-its-controller.md) at the second attempt |
| A record of totals that is cut to one byte reads as empty | No longer true: [format 3](record-checksums.md#store-format-3) finds it damaged | Removed |
| A node's death loses all its unstored counts while the store is down | No longer true: controllers keep [copies](usage-copies.md) | Corrected |
| Two rare [resets of a BGP session](bgp-tcp.md#what-remains) | Each needs several faults, and the device connects again | The manual lacked the first |

These caveats are new since the first review, and are not faults:

| Caveat | Reason |
|---|---|
| Without `bgp_allowed_prefixes`, a device can announce a part of another office's prefix | That is how BGP selects routes, within one tenant's network |
| Transit to a learned prefix within a route to a VTEP goes by that VTEP | Transit is off by default, and the packet follows a route that the tenant has set |
| A dead device's own prefixes stay until its hold time | A cost in time, which the device chooses |
| The outer name of PEAP, TTLS and TLS is not authenticated | Only the server sees the inner one, and its `User-Name` is used |
| A RADIUS Stop lacks the last seconds of traffic, and a restore into an empty store sends none | The first is the stated age of totals, and usage has that traffic. In the second, the sessions' records are gone |
| A tenant's `peak_rate` drifts without a scheduler; a surge passes for 0.5 s | The setting is off by default, and commitments hold |
| The relay has no protection from floods | A stated assumption of P5. An inventory selects the direct path |
| An export without `--secrets` omits keys | That is its purpose, and nothing is deleted |
| A restarted front end forwards a contested VNI until its suspension arrives | It needs lost writes and a restart, and the manual's procedure keeps front ends stopped |
| DPDK's limits | The path is off by default |
