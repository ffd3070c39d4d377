# A stalled node drops bursts below the peak rate

**Found by** an independent model tester of [moves below a peak rate](move-refilled-peak-rate.md). This is open, and release 0.3.0 has it too.

**How it showed.** A tunnel offered 95% of its `peak_rate` in one burst every 200 ms, while its node was stopped for 100 ms at a time, with 0.5 ms in between.
It lost 8 to 44 packets as `above_peak_rate` in 3 of 72 such periods without a move, and 10 to 28 in 3 of 50 with one.

**Cause**, from reading the code. A worker takes the batch's time less a datagram's `queue_delay` as its arrival. `PacketThread` reads that time before the socket, and the delay ends after the read.
A stall in between makes a burst seem up to 100 ms earlier, and so too close to the previous one. That predicts a loss of about 28 packets.

**Left to try.** No fix has been attempted. Each batch could carry the monotonic time of its read. Two clocks are still read, so a stall between them must be detected.

**Test.** `PacketThreadTest.KnownIssueStallWithinAReadBackdatesItsBatch` shows the wrong time. That it explains every such loss was not confirmed.

An independent model tester of the rate fixes also moved a quiet tunnel to a stalled target while another tunnel exceeded their tenant's `peak_rate`. It lost 271 packets in 16 moves, and 359 with 0.3.0. That was not traced, and has no test of its own.
