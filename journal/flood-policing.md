# Floods are policed only in the kernel program

## Problem

The relay's [flood filter](flood-filter.md) was a classic BPF program of up to 1,024 sampling rules, driven by an estimator of each flow's rate. It had no state, so it could not police.
Six tests of known issues showed floods that defeated it: more sources than rules, ESP that imitates IKE, more destinations than rules, and pauses. Its end-to-end tests needed real CPU time.

## Options

| Option | Verdict |
|---|---|
| More rules | The kernel limits a filter's size, and each limit is a flood's target |
| An eBPF socket filter with buckets | It needs the privilege of the direct path, which already has those buckets |
| **Delete it, and default to the direct path** (kept) | About 1,950 lines less with their tests. The relay no longer keeps P5 in a flood that exceeds a front end |

## What the filter also protected

The direct path leaves some packets to the agent's sockets, and the filter had covered those too.

- **Control packets** have two buckets for each source prefix. One bucket at a low rate would starve a carrier's NAT with thousands of laptops, and one at a high rate lets a few dozen sources fill the socket.
  So each source has a reserve of 20 packets a second, and the rest also counts against a budget of its side. The buckets are an array with a keyed hash, because a flood of sources would evict the entries of a map.
  With 2,000 flooding sources, 3% of the others share a bucket with one.
- **Packets above the internal MTU** pass freely up to 100,000 a second, and then by their tunnel's commitment.
- **Fragments and aggregates of several tunnels** are not policed. The program cannot tell whose they are, and a bucket for their source would drop other tenants' committed packets from the same VTEP.

`KernelFloodTest` runs the program on single frames with budgets that never refill, so its counts do not depend on the machine's speed.
