# A keepalived machine stayed withdrawn after the repair of its link

**Found by** an independent model tester of the operator's tools. Release 0.3.0 has the same code.

**How it showed.** The holder's VXLAN link lost its carrier for a second. The addresses moved, but the machine never became healthy again, so its group had no standby. About one in 40 other withdrawals ended the same way.

**Cause.** A standby receives probes on the source address of its route to the virtual address, and looked that up once, as it lost the addresses.
With the link down, that was the other link's address. And between keepalived's removals of the two addresses, it was the virtual address itself.

**Fix.** It repeats the lookup at each status, and never binds the virtual address. The socket moves only to an address that shares a longer prefix with the virtual one, or if its own is gone.
Following every change would let a standby with a dead link pass its probes through the other one. Reading the interfaces' subnets instead needs a netlink query, which can block the thread.

**Tests.** `StandbySocketsTest`.
