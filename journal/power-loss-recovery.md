# Recovery after every machine loses power

## Problem

No ledger survives, so each tunnel needs a new node and a new child SA. `is_ready` looked only at fallbacks, and was true long before traffic returned.

The experiment has 60,000 tunnels with 30,000 `mixed` packets/s on 30 nodes and 8 front ends, all on one 32-vCPU VM. Its one event is
`{at: 45s, action: kill, role: any, select: all, duration: 2s, probed_tunnels: 500}`, at 15 s in the first run below. It is not in `scenarios/`, because it violates P3 by design.

## Changes

- **Readiness.** A connected tunnel counts as interrupted from its node's failure until it is active elsewhere with a child SA. A fixed timeout for each peer
  would expire while its request still waits in the gateway's own queue. So the wait ends 5 s after *any* tunnel last advanced, and each can advance only three times.
  The stored session precedes its installation on the node by one message.
- **Order.** The scheduler's repair, the acquires and the IKE timeouts take tunnels by their stored packet totals. Rates died with the processes. Totals favor old tunnels.
- **Interleaving.** Acquires had a failover's priority in the store's queue, and throttled IKE. In one run no packet passed until all 60,000 were placed.
  With lost counters they now have normal priority, throttle nothing, and run 256 at a time on each controller.
- **The scheduler's share.** It loaded 256 records for each pass of an event loop that was building eight steering tables. A task now runs as long as it has waited, up to 10 ms.
  The first assignment came 14 s after the controllers' start without this, and 8 to 9 s with it.
- Queuing a transaction with a priority took time linear in the backlog. Its gain was not measured.

## Runs

Seconds after the controllers started, which was about 2.5 s after the last etcd member. Each row is one run, during which the hypervisor stole 0.5 to 2.3 cores.

| Code | Half of the traffic | 90% | Every tunnel | `is_ready` |
|---|---|---|---|---|
| Before, and without standbys | 30 | 35 | 38 | **23** |
| With standbys and the changes. The pacer is a token bucket | 10 | 18 | **Over 55** | False until the run ended |
| The pacer keeps its schedule | 16 | 24 | 49 | 49 |

**The goal of 10 s is missed, and the last tunnel returns later than before.** Standbys add copies and writes for each tunnel, but their cost was not separated from
that of the interleaving. A tunnel takes about seven writes, every controller applies all of them, and the pacing of IKE timeouts alone needs 10 s.
Not tried: removing the lost child SA in the write that requests its replacement, and building one steering table for all front ends.

## Wrong guesses

- The first pacer with priorities was a token bucket of 8. A busy loop runs a timer every 10 to 20 ms, so the rate fell to 650 tunnels a second. Virtual time cannot show that.
- After 15 s of traffic, the order restored only a third of it early. Totals are stored at 128 KiB/s, so probably most were still missing.
