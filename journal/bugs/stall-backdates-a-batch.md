# A stalled node drops bursts below the peak rate

**Found by** an independent model tester of [moves below a peak rate](move-refilled-peak-rate.md). It is partly fixed. Release 0.3.0 has it too.

**How it showed.** A tunnel offered 95% of its `peak_rate` in one burst every 200 ms, while its node was stopped for 100 ms at a time, with 0.5 ms in between.
It lost 8 to 44 packets as `above_peak_rate` in 3 of 72 such periods without a move, and 10 to 28 in 3 of 50 with one.

**Cause**, from reading the code. A worker takes the batch's time less a datagram's `queue_delay` as its arrival. `PacketThread` read that time before the socket, and the delay ends after the read.
A stall in between makes a burst seem up to 100 ms earlier, and so too close to the previous one. That predicts a loss of about 28 packets.

**Fix.** Each batch carries the monotonic time at which its delays end, and its handler gets that time. A socket reads the wall clock between two readings of the monotonic one, and repeats that if they are over 1 ms apart.
That costs two clock reads for each batch, and nothing for a packet.

**Test.** `PacketThreadTest.StallWithinAReadDoesNotBackdateItsBatch`. The tester's case, on a loaded machine that also stalled the sender:

| Periods with loss, and lost packets | Before | After |
|---|---|---|
| With a move, on the relay | 13 of 70, 383 | 4 of 70, 22 |
| With a move, on the direct path | Not run | 3 of 40, 21 |
| Without a move | 0 of 100 | 0 of 100 |

## What remains

The smaller loss with a move was not traced.

An independent model tester of the rate fixes also moved a quiet tunnel to a stalled target while another tunnel exceeded their tenant's `peak_rate`. It lost 271 packets in 16 moves, and 359 with 0.3.0.
With this fix it lost 208 and 242, and none without a move or with a source that stalled for 100 ms. Packets that wait for the release are checked against the target's part of the rate, which lacks the tunnel's until a share or the release brings it
(`PeakShareTest.KnownIssuePacketsThatWaitForAReleaseLackTheirTunnelsPart`). A stalled target gets both late. That this explains every such loss was not confirmed.
Checking those packets only after the release would let a flood fill the worker's shared queue, and was not built.

Another model tester stalled the source for 450 ms. The quiet tunnel lost 145 to 163 inbound packets in 8 moves, with and without this fix, and none with release 0.3.0 or a stall of 250 ms.
From reading the code, ESP that has waited is checked at the latest arrival time against a bucket that no longer starts full. A test in virtual time did not reproduce it, and no fix was tried.
`test_quiet_tunnel_loses_nothing_in_a_move_from_a_stalled_node` shows it on a real cluster.
