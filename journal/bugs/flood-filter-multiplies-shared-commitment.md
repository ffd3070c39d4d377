# The flood filter grants a shared commitment to each tunnel

**Found by** an independent model tester of capacity, by reading. In virtual time, floods to two tunnels that share 50,000 packets/s then cost another tenant 71,803 of 100,000 committed packets.

**Cause.** Each tunnel's bucket had its own rate plus the whole shared one, which admission reserves once.

**Fix.** A network's tunnels draw on one bucket for the shared rate, as they already did on the direct path. Front ends do not know tenants, so a tenant with several networks still has it once for each.

**Test.** `FloodLimiterTest.TunnelsOfANetworkShareOneSharedCommitment`.
