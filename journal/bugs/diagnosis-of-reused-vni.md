# A diagnosis showed the drops of a VNI's previous tenant

**Found by** an independent model tester of routing and isolation, in release 0.3.0.

**How it showed.** A VNI passed to another tenant within a second. With no traffic of its own, that tenant's `tunnel diagnose` showed 37 packets
without a route and 5 from an unknown VTEP, and failed the VTEP leg.

**Cause.** A front end kept a network's drops by VNI, and erased them only if the VNI was absent at a timer's tick. The replies to VTEP probes had the same fault.

**Fix.** The steering update that removes a network erases both. A VNI passes to another tenant only after each front end has applied
that update ([vni-reuse-during-partition.md](vni-reuse-during-partition.md)).

**Test.** `ForwarderTest.PathCheckOmitsTheDropsOfTheVnisPreviousNetwork`.
