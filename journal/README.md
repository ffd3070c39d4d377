# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed.
An entry describes the code of its time, and the [manual](../README.md#documentation) describes today's. [`bugs/`](bugs) has a note for each bug that was traced.

## Starting point

- [Prior art: roles and standby copies in other IPsec gateways](prior-art.md)
- [The baseline](baseline.md)

## Counters, moves and failover

- [The counter ledger's wire protocol](counter-ledger.md)
- [Mutual witnesses, and a direct worker's wake-ups](mutual-witnesses.md)
- [What the ledger costs, and hedging](ledger-hedging.md)
- [The node's side of a transfer](node-transfer.md)
- [Failover without a store write per tunnel](standby-failover.md)
- [Moving tunnels back after a repair](failback.md)
- [Recovery after every machine loses power](power-loss-recovery.md)
- [A session record on the tunnel's nodes](session-record.md)
- [Counters go only to a named successor](named-successor.md)
- [IKE IVs without stored state](ike-ivs.md)
- [The data plane fails over by itself](self-failover.md)
- [An owner chooses its witnesses](owner-chosen-witnesses.md)
- [Zones and racks](zones.md)
- [Reaching a seal quorum through any single cut](reaching-a-seal-quorum.md)
- [Only one side of a partition continues an IKE SA](session-quorums.md)

## Membership and eviction

- [Membership and failure detection](membership.md)
- [One eviction rule](eviction-rule.md)
- [Silence seals a node, and loss drains it](draining-for-loss.md)
- [Partial partitions](partial-partitions.md)
- [Telling a stall of the machine from one of the gateway](machine-stalls.md)
- [Losing a front end](front-end-loss.md)
- [A front end that loses one outside link](outside-links.md)
- [What "ready" means](readiness.md)
- [Spreading traffic over all front ends](ecmp-deployment.md)
- [Probes that end beyond the routers](edge-probes.md)

## Controllers

- [Controller leases](controller-leases.md)
- [Shards and placements without the store](placement-without-the-store.md)
- [Overloaded controllers](controller-overload.md)
- [Shards: reconcile from the records, and order session and placement writes on one side](shard-reconciliation.md)
- [How the scheduler stores changes](scheduler-commits.md)
- [Keeping steering tables current](steering-updates.md)
- [The clock by which SAs age](lifetime-clock.md)
- [gRPC's timers on the monotonic clock](monotonic-waits.md)
- [Listeners that no client can fill](listener-limits.md)
- [Controllers for 400,000 tunnels](controller-scale.md)
- [Loading a large store, and starting without one](snapshot-ranges.md)
- [A warm second scheduler](warm-standby.md)
- [Drains beside other changes](sliced-drains.md)
- [Route changes in large networks](route-edits.md)

## IKE and devices

- [The state of an IKE session](ike-session-state.md)
- [IKE sessions in shards: run ahead of the store and hold the output](ike-sessions-in-shards.md)
- [Initiation, liveness, live changes and floods](session-lifecycle.md)
- [Handshakes that outlive their controller](handshake-backups.md)
- [Certificates](certificates.md)
- [More ciphers without a cost for AES-GCM](cipher-suites.md)
- [Keeping flows open](keepalives.md)
- [Remote access](remote-access.md)
- [Credentials that two tenants share](shared-credentials.md)
- [What a tenant could infer](tenant-inference.md)
- [Mismatches that the RFCs' text showed](rfc-conformance.md)
- [Address changes while nothing can verify them](unverified-addresses.md)
- [Requests for child SAs are derived from the policy](derived-child-requests.md)
- [Identities are parsed strictly, once, and folded by RFC 4518](identities.md)
- [Who owns a remote user's session](session-ownership.md)
- [Profiles for clients that cannot be run here](native-client-profiles.md)
- [Devices after a restore or repair that discards every SA](reconnection-after-discarded-sas.md)
- [Post-quantum keys](post-quantum.md)
- [Routers' configurations are templates](device-templates.md)

## BGP and RADIUS

- [A BGP session that survives its controller](bgp-tcp.md)
- [What a BGP session accepts, and how fast](bgp-routes.md)
- [Learned routes, and the channel that brings BGP to a shard](learned-routes.md)
- [Sign-in against the tenant's RADIUS server](radius.md)

## The packet path

- [The ESP transform](esp-transform.md)
- [The worker's packet path](node-packet-path.md)
- [Batching on packet threads](packet-batching.md)
- [The link between front ends and nodes](link-format.md)
- [MTU, ICMP, DSCP and ECN](inner-packets.md)
- [Route lookup in the front end](route-lookup.md)
- [Routes, selectors and nested prefixes](routes-and-selectors.md)
- [Transit, inside addresses and diagnosis](transit.md)
- [ESP without UDP](raw-esp.md)
- [Steering in the kernel](kernel-steering.md)
- [How a node sends for itself](direct-egress.md)
- [How a direct node receives](receive-rings.md)
- [A local cluster on the direct path](local-direct-path.md)
- [The AF_XDP edge, and why it does not reach 2 µs a packet](af-xdp-edge.md)
- [Tenant hosts behind a kernel VXLAN device](kernel-vxlan-offloads.md)
- [Fan-out, and other attempts on the cost per message](fan-out.md)
- [Wake-ups, messages and the 2 ms limit](wake-up-costs.md)
- [The underlay's MTU is configured, and silent paths are measured](configured-mtu.md)
- [Nodes probe the path MTU](path-mtu-probes.md)
- [The vector fast path](vector-fast-path.md)
- [Nodes and front ends on DPDK](dpdk-ports.md)
- [Where the DPDK path's time goes](bypass-tuning.md)
- [Tenant isolation does not depend on what the store remembers](isolation-without-the-store.md)

## Capacity and rates

- [Calibrating capacity](capacity-calibration.md)
- [Admitting what the front ends carry](frontend-admission.md)
- [Placement, and keeping the scheduler's tasks short](placement-policy.md)
- [Placement under measured load](placement-under-load.md)
- [Autoscaler](autoscaler.md)
- [The forecast of the load](load-forecast.md)
- [Strict reservation or overcommit](overcommit.md)
- [Shared commitments](shared-commitments.md)
- [Deciding when and what to shed](overload-control.md)
- [Keeping one tenant out of the shared queues](flood-filter.md)
- [Floods are policed only in the kernel program](flood-policing.md)
- [One fair rate for a tenant's peak rate](fair-peak-rate.md)
- [Admission on bonds, VLANs and slower outside links](stacked-interfaces.md)

## The store

- [Store client: at-most-once batches, settled by the watch](store-client.md)
- [The limits of etcd and the kernel](store-limits.md)
- [Starting a store member whose disk may be old](store-member-start.md)
- [Restore as a new generation, into a running store](store-restore.md)
- [Record checksums that release 0.2.0 cannot leave stale](record-checksums.md)
- [Containing damaged records](damage-containment.md)
- [Events that etcd omits from a watch](watch-gaps.md)
- [A restore never merges histories](restore-without-merge.md)
- [Ordered generations](store-generations.md)
- [One migration, with a redo log](one-migration.md)
- [Supported versions of etcd](etcd-versions.md)

## API, usage and operation

- [One description of each API resource](api-resources.md)
- [API work on the controllers' event loop](api-under-load.md)
- [The index of tunnel lists](list-index.md)
- [The connection log](connection-log.md)
- [Per-tunnel traffic totals](traffic-totals.md)
- [Usage records](usage-records.md)
- [One definition for each setting](role-settings.md)
- [Changes that undid others](preserved-settings.md)
- [Ports and processes of a local cluster](local-cluster.md)
- [Rotating the master key and the certificates](credential-rotation.md)
- [Wiping secrets from memory](wiping-secrets.md)
- [The YAML parser](yaml-parser.md)
- [The usage log](usage-log.md)
- [Usage through a node's death in an outage, and the usage clock](usage-copies.md)
- [Keys in core dumps](core-dumps.md)

## Tests and measurements

- [The deterministic simulator](deterministic-simulator.md)
- [Checking every packet in bounded memory](history-checker.md)
- [Auditing the promises](promise-audit.md)
- [Installing and upgrading on a clean system](clean-installation.md)
- [Generating load without privilege](load-generator.md)
- [Laptops and BGP routers in the load tool](regional-scenarios.md)
- [Injecting faults into real processes](fault-injection.md)
- [Fuzzing and ThreadSanitizer](fuzzing.md)
- [Correctness in `make test`, wall-clock limits in `make acceptance`](test-split.md)
- [Tests that pass on every run and on two cores](test-reliability.md)
- [Build time](build-time.md)
- [Comparing gateways on veth](benchmark-method.md)
- [How the gateway is compared with `ipsec-secgw` on kernel-bypass links](bypass-benchmark.md)
- [Judging outages without the API](judging-outages-without-the-api.md)
- [400 nodes and 60,000 tunnels on one machine](full-scale.md)
- [Testing on separate machines](separate-machines.md)
- [Work that grows as a product of limits](products-of-limits.md)
- [0.5.0 against 0.4.0 and the baseline](comparison-of-0.5.0.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)

## Reviews

- [The checks that had been loosened](loosened-checks-review.md)
- [Which documented limits are faults](caveat-review.md)
- [Review of the checks that changed after 0.2.0](check-review.md)
- [Attempts to break the features of 0.5.0](breaking-0.5.0.md)
- [Conformance review](conformance-review.md)
- [Limits and leads on the packet path that break no promise](packet-path-limits-review.md)
- [The scenarios on 0.4.0](acceptance-of-0.4.0.md)
- [What the fixes after 0.3.0 cost](cost-of-correctness-fixes.md)
- [What the fault fixes cost](cost-of-fault-fixes.md)
- [Bugs found by injecting faults into real processes](bugs-found-by-chaos.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Review of the replaced tests](replaced-tests-review.md)
