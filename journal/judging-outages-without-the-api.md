# Judging outages without the API

**Problem.** `ipsecgw-load` asked the API which tunnels a node had before it killed that node, so it could not inject a fault while
the store or the controllers were down. Its devices kept an SA for as long as nobody answered, so a missed rekey lost no packet.

## Selecting targets

| Option | Result |
|---|---|
| Always ask the API, and fall back if it fails | Tried first. With a slow store, the list took 4.6 s to fail, and the fault was that late |
| Probe every tunnel after each fault | 20,000 tunnels need 800,000 probes a second. Not tried |
| Export each node's tunnels in its metrics | A series for each tunnel, only for a test. Not tried |
| Cache the last list, and skip the API while the run's own faults have stopped it | Chosen |

A tunnel that fails over during the outage has an unknown node. It is probed after each later fault of a node, but does not count
in `failed_over_tunnel_count`. The busiest node comes from two samples of the nodes' packet counters.

## A slow disk

etcd is written in Go and makes system calls without libc, so a preloaded `fsync()` would never run. The preloaded library installs a
seccomp filter instead, and one of its threads lets each `fsync` and `fdatasync` continue after the delay. It needs no block device,
and works on tmpfs. Only runs with a `slow_disk` event load it.

## Hard lifetimes

strongSwan drops an SA at 110% of its rekey time. With the tests' lifetimes of 2 s, that margin is 200 ms, which is less than one
retransmission timeout and than the 3 s that a failover may take. So the default margin is at least 30 s, and `store_outage.yaml`
sets 13 s, which allows for two of strongSwan's retransmissions. 800 simulator seeds passed unchanged.

## What the scenarios showed before failovers and rekeys left the store

These are single runs with a twentieth to a hundredth of the tunnels, on a busy machine.

| Scenario | Result |
|---|---|
| `controller_outage` | All 110 tunnels of the dead node stayed down for the 56 s of the run |
| `controller_outage_frontend` | The restarted front end carried nothing, so all 160 tunnels were down |
| `store_outage` | All 200 devices dropped their child SAs and renegotiated |
| `slow_store` | The worst outage was 15.7 s |
| `zone_loss`, with three failure domains as zones | Admission refused 20 tunnels, where the loss of a zone and a node requires 48 |

**A wrong guess.** The first scenarios waited for readiness with a dead front end or controller. A cluster reports either as a reason
for not being ready, so the scenarios restart both first.
