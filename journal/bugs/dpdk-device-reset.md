# A reset left a DPDK port silent

**Found by** a review against DPDK's sources.

**Cause.** After a reset, as of a virtual function's card, DPDK expects the application to set the queues up again. The driver registered no callback, so the process stayed healthy and silent.
A failed read of the counters also gave zeros, whose difference from the previous values underflowed.

**Fix.** The process exits on a reset or a removal, and systemd restarts it. Its tunnels fail over as for any crash. The count of missed frames never falls.
The manual now has the conditions that the review found: an IOMMU, huge pages on the card's NUMA node, a trusted virtual function, and three drivers' limits.

**Not done.** The `ena` driver detects a hang only if the application runs DPDK's timers, which needs one of DPDK's own threads. No available device raises a reset, so the callback itself has not run.

**Test.** `ProcessExitsIfADeviceWasReset`, with a simulated device.
