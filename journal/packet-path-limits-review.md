# Limits and leads on the packet path that break no promise

A model developer examined these, from a review of release 0.3.0 and from an independent model tester of faults.

| Item | Why it breaks no promise |
|---|---|
| A process that is paused between its last check and its send emits one batch after it resumes | Each of those packets is sent once. An inbound one has a committed mark, so no successor delivers it again, and an outbound one has a number that the successor skips. The tunnel has resumed elsewhere meanwhile. No program can make a check and a system call atomic |
| A stalled CPU steers a packet after the end marker | P4 assumes that packet threads do not wait for a core. The old worker returns such a packet to a front end, so it is late and not lost or doubled |
| VXLAN and the internal links are cleartext, steered packets bypass the host's firewall, and the direct path has privileges | The promises assume an underlay that prevents spoofing, an internal network that only the cluster reaches, and machines that are not hostile. A tenant or a device can use none of these under those assumptions |
| A script for transit under faults lost packets before its first fault | Its first devices had connected before the later offices existed, so their child SAs lacked those prefixes. With one selector for all offices, as the manual advises, it passed on both data paths: no loss in three rounds of moves, and outages of at most 0.31 s |
| After a crash of every process, rekeying devices received ESP that they could not decrypt | Those packets preceded the IKE response for their SA, by under 0.7 s, and decrypted once it had arrived. No other SA was left to carry them. In 30 crashes with replays, on both data paths, no sequence number or IV repeated and no packet was delivered twice |
| In the same runs, a device sometimes lost one direction after the next crash | The audit's device accepts a rekey of a child SA that it has closed, against RFC 7296, section 2.25.1, and then sends on the SA that lost the collision. With that rekey refused, the 30 crashes had no such loss |
