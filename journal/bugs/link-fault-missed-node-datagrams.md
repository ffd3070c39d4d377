# Injected link faults missed a direct node's datagrams to a front end

**Found by** two independent model testers, of recorded histories and of the fixes to evictions.

**How it showed.** On the direct path with separate front ends, `ipsecgw-load fault impair --direction send` dropped none of 82 datagrams. The node was not evicted, which looked like
a fault of the gateway. Scenarios and audits on that path had the same gap.

**Cause.** The rules were on the devices' egress hooks. Those front ends run in the router's namespace, so a machine's datagram to them leaves through no device.

**Fix.** The machines' links also have an ingress hook, for those receivers only.

**Test.** `test_link_fault_affects_a_nodes_datagrams_to_a_frontend`.
