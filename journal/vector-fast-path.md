# The vector fast path

## Problem

The worker took about 600 ns for a `mixed` packet, against about 400 for DPDK's `ipsec-secgw` and 237 for a prototype with the
ledger. The cipher was a quarter of that, and no other function exceeded 7%. Each packet went through all stages by itself, was
parsed twice and copied once, read about twelve cache lines of its tunnel and SA, and had its outer headers built from a route lookup.

## Design

`PacketPath` splits up to 256 packets by direction. `FastDecryption` and `FastEncryption` then make passes: find the SA, update its
record, admit, run the cipher, write headers. Each pass prefetches what the next one reads. A transport that owns its buffers
lends them (`frame_port.h`), and an inbound frame then waits for its ledger round in the buffer in which it arrived.

| Packet | Handling |
|---|---|
| IPv4 TCP or UDP within the address ranges of its SA's record | The record alone |
| IPv6, ICMP, SYN, several routes or SAs, port selectors, transit, inside addresses | The stages' own rule functions, called in place. It still gets the cipher pass and a template |
| No template: the relay, a GSO run, an unresolved next hop, outer fragments | The same passes, and a datagram as output |
| Must wait or return, AES-CBC, outbound fragments and rejections | The stages. The later packets of that tunnel and direction in the vector follow it, which keeps their order |

### Where the state lives

| Option | Result |
|---|---|
| No records: inline the rules, and read the tunnel | Not built. Half of the old profile's parsing, lookup and rules would remain, which is an estimated 360 ns |
| Records that own counters and meters, and write them back | Not built. It saves three cache lines, and puts a sequence number in two places |
| Records that each component invalidates | Not built. Every future change of a tunnel would have to remember them |
| **Records of derived data only, outdated by any access to the tunnel** | Chosen. `TunnelTable::find_tunnel()` clears one pointer, so a component cannot forget. The status scan rebuilds each active record once a second, which was about 1% of a profile with 15,000 tunnels |

`fast_path_test.cc` gives the same seeded commands and packets to the stages, to the fast path on a read-only ring and to the fast
path on its own buffers, and compares every byte and count. In the simulator and the unit tests, every second direct worker owns its buffers.

### What went wrong

- **Admitting a vector before charging it broke overload control.** A committed bucket with credit for one packet passed the whole
  vector, and traffic above the commitment never repays that bucket. A test that expected 500 shed packets saw none. Under overload the
  inbound half now admits, decrypts and charges one packet at a time. It does not fall back to the stages, because a worker that gets
  slower under overload would stay overloaded. For the same reason the check after decryption uses each packet's own arrival time.
- **Exceptions first ran after both directions.** The differential test found outbound packets that went to a peer's old port, because the
  inbound packet that moved it was still in the list. Each direction's exceptions now follow it at once.
- **The benchmark's packets had DF, and the load generator's have none.** On the real programs, the UDP checksum of ESP without DF was 12% of the worker.
  It protected VXLAN fragments, which no longer exist, and ESP has its ICV. Over IPv4 it is now zero, as RFC 3948 recommends.

## Measurements

`node_benchmark`, `process_owned_buffers`: one worker and three witnesses, AES-256-GCM, Zipf weights, nearly all packets above their
commitment, thread CPU time. The Xeon VM had a load average of 100 to 150 on 32 vCPUs, and the cipher alone took 165 to 200 ns instead of about
125. So only the ratios mean anything. Each is the median (range) of five or seven alternating runs against the row before.

| Change, 2,000 tunnels | ns | Ratio |
|---|---|---|
| The stages alone | 957 | |
| The fast path | 637 | 0.66 (0.64-0.71) |
| Inline link check with the last link cached, plain IPv4 shortcut, headers prefetched 12 ahead | 583 | 0.91 (0.89-1.01) |
| Tenant prefetched, and the charge of excess traffic inlined | 561 | 0.91 (0.88-1.07) |
| Ledger records encoded in place, change list without a branch, witness lookups before merges | 526 | 0.95 (0.85-1.05) |
| No `rep stos` and no store-forwarding stalls while reading a datagram | 500 | 0.93 (0.90-1.05) |
| Commitment tested last, tag compared inline, flattened finishing pass | 487 | 0.97 (0.84-0.98) |

With 15,000 tunnels, the stages took 1,108 ns, the first fast path 946 and the last row 797.

The stalls had three causes, all from GCC 12: it clears an 88-byte element with `rep stos`, it builds an `IpAddress` bytewise on the stack and
then loads 16 bytes of it, and it took the branch for tenant packets to be cold and called a function for each byte swap.

These variants of the cipher pass gained nothing. The chosen one took 478 ns (473-505) in the same series:

| Variant | ns |
|---|---|
| No prefetch of large payloads | 598 (578-690) |
| No grouping into small and large packets | 513 (439-522) |
| Payloads prefetched to L2; the same four packets ahead; with `prefetchw` | 485; 502; 484 |
| Large payloads prefetched line by line while the small packets run | 480 |
| Small packets sorted by block count; large ones too | 474; 483 |
| Half the prefetch distances | 493 |

## What remains

A profile of the last row has 30% in the cipher, 12% in waiting for its keys and payloads, 12% in reading datagrams, 11% in the ledger
and most of the rest in the passes. Not measured: the zero checksum by itself, shorter vectors, and the CPU time of the kernel path. Not tried:
collapsing the first 2 MiB of each `HugePagePool` at once, a witness table that is indexed by the owner's handle, and records with IPv6 ranges.
