# The direct path did not verify the UDP checksum of VXLAN

**Found by** a model's review of the checks that release 0.3.0 had removed.

**How it showed.** By reading, and then in a unit test: a datagram whose VNI had changed after its checksum was computed was encrypted for the tunnel of the new VNI.

**Cause.** The steering program takes a packet before the kernel's UDP layer, and no later stage verified the checksum.

**Fix.** The worker verifies a nonzero checksum, and counts a wrong one as `invalid_checksum`. That costs one pass over each such packet, which was not measured.
It skips what only a virtual link or the kernel's offloads produce: an aggregate, a segment that was cut from one, and a field that holds the pseudo-header's sum.
If the inner checksum is unfinished, Linux has computed the outer one as if it were complete. The worker then does the same, which covers the VNI.

**Test.** `DirectPathTest.VerifiesACompleteVxlanChecksum`. `tests/test_kernel_vxlan.py` shows that a Linux VTEP's offloaded packets still pass.
