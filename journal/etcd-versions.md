# Supported versions of etcd

## Problem

Nothing checked etcd's version, and the manual named 3.5.16. etcd's changelogs show three hazards.

| Versions | Hazard | Decision |
|---|---|---|
| Before 3.4.42, 3.5.28 and 3.6.9 | A linearizable read can be stale after a process pause or a change of the leader | Made harmless, because Debian 12 has 3.4.23 |
| 3.5 before 3.5.26 | Up to 3.5.23, a promotion is not persisted in the v3 store, and each restart of a member here is a promotion. 3.6 then finds too many learners | A warning, because the store works until that upgrade. Before 3.5.6, members can diverge in a crash, so those are refused |
| From 3.8 | No `.snap` files, from which a member reads its voters before it starts | Refused |

3.6 and 3.7 get a warning that they are untested. No build above 3.4.23 was available for this change.

## Stale reads

The API's reads, sign-ins after a revocation, and backups relied on a linearizable read.

| Option | Verdict |
|---|---|
| Require 3.4.42 | Plain Debian 12 could not run the gateway |
| Read from a majority | Each member of it may ask the same deposed leader |
| A transaction that changes nothing, and then a local read from the same member | Chosen. It passes through the log, so it does not use the read index at all |

Concurrent requests share one such transaction, and a full store accepts it. Each costs a synchronous write of the log. So the periodic probes, and the answer to an unknown SPI,
which anybody can trigger, still use a plain read. Neither acts on a revocation.
