# With `vxlan_gro`, a tenant's payload was read as a VXLAN header

**Found by** a model's review of the documented limits of release 0.3.0.

**How it showed.** A host behind a kernel VTEP on veth sent one UDP aggregate whose payload held a VXLAN datagram with another tenant's VNI. That tenant's office received the packet in it.

**Cause.** A socket with `UDP_GRO` reports the inner segment size of such an aggregate as if it were that of several outer datagrams ([kernel-vxlan-offloads.md](../kernel-vxlan-offloads.md)).

**Fix.** The VXLAN socket never has GRO. The setting is still accepted, and has no effect. A front end that had it on uses more CPU for bulk traffic from tenants, which was not measured again.
Admission never counted on it. The scenario `single_tunnel` had set it, and no longer does.

Dropping the segments whose VNI differs from the first one's was rejected. The kernel also merges genuine datagrams of two tenants that share a VTEP and a source port, and those would be lost.

**Test.** `test_payload_of_a_udp_aggregate_is_not_read_as_vxlan`.
