# More ciphers without a cost for AES-GCM

Many devices offer only AES-CBC. Adding it must not make an AES-GCM tunnel slower, larger or costlier to admit.

## State

A transform is 1,024 bytes, of which the GCM key takes 1,009. A `std::variant` puts its index after the key's
padding and adds a cache line, and a pointer to other keys does not fit beside the SPI and salt. A union with
`[[no_unique_address]]` keeps the size under GCC 12 and Clang 14, for the price of a hand-written copy constructor.

## Batching

CBC encryption and SHA-2 are serial within a packet, so ipsec-mb needs several packets at once.

- Rejected without a measurement: hashing a batch's inbound packets before the per-packet loop. It is the simplest, but
  pays for packets that the rate enforcer then sheds.
- Chosen: a packet is admitted and checked for replay, and then waits with up to 31 others for its ICV. Outbound packets
  are encrypted in the link's buffer at the end of the batch. CBC decryption is parallel within a packet and needs no queue.

`node_benchmark`, 2,000 tunnels, IMIX in batches of 64, three runs on a heavily shared AMD EPYC with AVX-512:

| Cipher | ns per packet |
|---|---|
| AES-128-GCM | 511, 544, 506 |
| ChaCha20-Poly1305 | 850, 983, 936 |
| AES-256-CBC, SHA-256 | 1,173, 1,081, 1,253 |
| AES-256-CBC, SHA-512 | 1,132, 1,071, 1,017 |

In those runs the previous build took 428, 470 and 452 ns for AES-128-GCM, which looked like a loss of 15%. Over 25
alternations the old build took 297-674 ns (median 465) and the new one 317-568 ns (median 477), so timing on that machine
cannot resolve a few percent. Callgrind counts 2,299 instructions per packet before and 2,286 after, with one tunnel.

## IVs

A CBC IV must be unpredictable. Random IVs would put a generator on the packet path, and the checker would need memory for
every packet. The IV is instead the usual epoch and sequence number under AES with a derived key. The checker inverts it,
and keeps its interval sets.

## Admission

Charging every tunnel for the costliest cipher would have shrunk the pool for everyone, so the default stays AES-GCM and
other ciphers are opt-in. A fixed weight per cipher would be wrong on CPUs with other extensions, so a reservation has a
surcharged part for each of three tiers, which each node prices from its own calibration. The parts are cumulative, which
keeps the maximum over failure domains an upper bound.

Two cases are undercharged. Calibration fills the vector lanes, which a few CBC packets among many GCM ones do not. And a
tunnel whose list is narrowed is charged less at once, while its present SA keeps its cipher until the rekey.

## The whole gateway

| ESP cipher | Packets per gateway CPU-second | Node CPU µs per packet |
|---|---|---|
| AES-256-GCM | 26,700 (26,200 to 28,000) | 15.2 |
| ChaCha20-Poly1305 | 25,700 (25,200 to 26,200) | 16.1 |
| AES-256-CBC with HMAC-SHA-256 | 25,300 (25,200 to 25,500) | 17.0 |

These are medians and ranges of three alternating 6 s runs of `ipsecgw-load`: 100,000 `mixed` packets/s on 200 tunnels, 4 nodes
and 3 socket front ends, with a clang build on 16 cores of a busy machine. No packet was lost. Batches are small at this load,
and the p99 delay was 1.3 to 3.5 ms, so compare the rows only with each other.
