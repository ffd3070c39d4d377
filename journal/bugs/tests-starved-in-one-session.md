# Devices, guests and relays of tests waited for a core

**Found by** models that ran the end-to-end tests at a load average of 130 to 220 on 20 cores.

With autogroup scheduling, the kernel divides the CPU between sessions first. Each process of a local cluster has a session of its own.

| Test | Cause | Fix | Before and after |
|---|---|---|---|
| `test_each_peer_lasts_through_rekeys_moves_and_a_node_kill` | The guests shared one session with every pytest worker and its children. A guest must start its IKE rekey within 4.5 s of its child rekey, or it crosses the gateway's | Each background process of a test has its own session. Libreswan has 18 s, and its later child SAs still last 5 s | Libreswan took 1.8 to 2.6 s, and 1.5 to 1.7 s, in two runs each. With 4 s of added delay, 2 of 2 runs pass |
| `test_keepalived_moves_addresses_until_the_repair` | keepalived's checks were in that session too, and exceeded their 0.5 s. The traffic then missed the 1.8 s of the [trial's](../outside-links.md) first phase | The same. The 1.8 s are a wall-clock limit, so the untimed variant also accepts a later trial. Both variants now require that the withdrawal outlasts a trial's phase | 1 of 6 runs failed, and 0 of 10 |
| The small scenarios `shared_commitment` and `full_pool` | The relay got less CPU time than the flood needs, and [dropped committed packets](flood-filter-drops-committed-packets.md) | They have the marker `exclusive`, and run alone after the other tests | `shared_commitment` failed 9 of 9 runs at a load average of 200. Other programs on the host can still cause that |

No packet rate, fault, seed or bound on loss has changed. A higher priority for the floods was tried and dropped, because it takes the CPU from the nodes of other tests.
On 3 cores with 30 busy loops, `shared_commitment` passed 0 of 4 runs with a nice value of -10 for the front end, and 4 of 4 with -20.
A hypervisor that takes a core away can still fail these tests.

## A stall of 150 ms still fails a lossless test

One run of the small scenario `suites` lost 189 packets outside its faults, because two live nodes were evicted. Witnesses report a worker with steady traffic after half
of the failure timeout. Pausing two nodes for 200 ms gave the same evictions, reported by witnesses alone, and the same drop counters. A pause of 100 ms lost nothing.
That is the design, and a longer timeout would change the timing of the fault tests, so nothing was changed. It happened in one of 831 tests at a load average of about 200.
