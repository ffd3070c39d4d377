# IKE IVs without stored state

**Problem.** An IKE message's AES-GCM IV was the shard's lease epoch, followed by a counter from zero. The epoch comes from the store. After a rollback across one change
of a lease, the next holder got the same epoch, and encrypted other messages with the same key and IV, on every IKE SA and without any race.

| Option | Verdict |
|---|---|
| 64 random bits for each message | n messages collide with a probability of n² / 2^65: 2 · 10^-12 for a day of liveness checks every 10 s, on each of 60,000 SAs (calculated) |
| 32 random bits for each holder, then a counter | Two holders collide with a probability of 2^-32, however little they send |
| A random 64-bit start for each holder, then a counter | Chosen. Two holders overlap with a probability below n / 2^63 |

It also removes the separate IV epochs of half-open SAs and their backups, and the rule that every refusal of one half-open SA has the same plaintext.

## The other nonces

| Use | Source | Depends on the store |
|---|---|---|
| IKE with AES-CBC | Random for each message | No |
| IKE fragments | One IV each, from the same allocator | No |
| IKE retransmissions | The stored bytes are sent again, and nothing is encrypted | No |
| A reassembled IKE_AUTH request, between controllers | Was IV zero under the device's key. Now random | No |
| Secrets in store records | A key for each write, derived from a random salt of 24 bytes | No |
| Datagrams between nodes | A key for each channel, derived from a random ID, and a counter | No |
| ESP | The sequence number, and 24 bits of the worker's random identity | No |
