# How a direct node receives

## Problem

A worker needs single packets without the IP stack, aggregates without segmentation, and both in one order with the end markers behind them. A machine has several
workers and several receive queues, and the card does not know which worker a packet is for.

## Options

| Option | Outcome |
|---|---|
| AF_XDP for single packets, and a GRO socket for runs | Not built. Two queues reorder a run of 44 against a replay window of 32. An AF_XDP socket belongs to one receive queue, and native XDP on veth turns off its peer's GSO |
| The UDP socket alone | It works, and still takes what the program does not. Each packet pays for the IP stack and for its part of a system call |
| **A tc program that copies into a BPF ring buffer for each port** | One copy, as with AF_XDP in copy mode. Any queue can write to any ring, at any size, and reading takes no system call |

The price is an skb for each packet on a card that has zero-copy AF_XDP. No physical card was measured.

## Details that mattered

- The ring's data is read-only for its reader. That costs nothing, since the cipher reads from it and writes to the output.
- The verifier wants a constant size for a reservation. A loop that grows the size by a quarter gives it a separate constant on each exit.
- A wake-up is an interrupt to the writer's own core. It was 35% of the workers' profile in a run with mostly idle readers. A reader therefore asks for one only before a real wait, and under load it keeps to its timer.

## Wrong guesses

A ring of 32 MiB was expected to cost cache misses that one of 2 MiB would avoid. At 700 kpps of `mixed`, one run each gave 7.56 µs a packet with the large ring and 7.64 with the small one.
The lines come from another core either way.

Two more changes gained nothing that a loaded host could show, and were dropped:

- Testing the wake-up flag without an atomic exchange. The exchange was 8% of the steering profile, but it only waited for the copy's stores, and the wait moved into `bpf_ringbuf_submit`.
- Prefetching 2 KiB ahead of the reader, whose loop was 5% of a worker. The nodes took 3.22 and 3.29 µs a packet, against 2.98 and 3.32 in alternating runs.
