# Autoscaler

## Problem

The pool must follow a fivefold swing within 1.25 times the least possible node-seconds. Starts are slow and can fail, and
the scheduler can be replaced at any step.

## Design

- The size is a formula over totals, with a delay as the only hysteresis. Totals cannot see fragmentation: twelve tunnels
  at half a worker each need twelve workers, and the formula says nine. A refused placement therefore asks for one more
  node. That alone would oscillate, because the formula takes the node back after the delay, so a scale-in is also refused
  if it would fill a worker beyond the fill limit.
- Each node's phase is stored before the provisioner is called. Names are fixed and operations are idempotent, so a
  successor just repeats them.
- The local provisioner is a pair of `ipsecgw` commands. Starting nodes from a thread of the controller was rejected: a
  controller that is killed between the spawn and the manifest write would leave a node that `cluster down` cannot find.

## `daily_cycle`

One run each, with seed 195071333.

| Worker utilization | Peak nodes | Node-seconds | Over the lower bound | Worst 100 ms around a move |
|---|---|---|---|---|
| Sum of each tunnel's busier direction | 26 | 1,325 | 1.41 | 93.5% |
| Busier direction of the worker's total | 23 | 1,111 | 1.18 | 90.9% |

The first miss was a measurement error, not a fault of the policy. A capacity override limits each direction separately,
so two one-way tunnels in opposite directions do not add up.

## `retail_sale`

One run each, with seed 147691288, on 14 cores with seven generator threads. Every commitment was delivered in full.

| Front ends | Delivered at the peak | Lost packets | Worst 100 ms around a move |
|---|---|---|---|
| 4 | 5.75 Gbit/s | 2,849,998, shed above commitments | 8.7% |
| 8 | 8.13 Gbit/s | 0 | 81.7% |
| 8, again | 8.13 Gbit/s | 0 | 83.9% |

All fail P4, which needs 90%. In the last two, the generator itself was stalled for up to 29 and 35 ms, which is enough to
explain the miss. A later run on the same 14 cores, with the other 18 saturated, shed 11% and failed too. On 32 idle cores
the scenario passed, with no loss and a worst bin of 97%. By then the checker also bounded what a delay costs a bin
(`promise-audit.md`), so the two causes are not separated.

## Failures of the provisioner

| Event | Reaction |
|---|---|
| A start takes half of `start_timeout` | Another node starts beside it. |
| A start fails or times out | The node is stopped, and its name is tried last. Further starts back off from 1 s to 1 min. |
| A stop fails or hangs | It is repeated. |
| The load rises during a scale-in | Draining nodes return to service before others start. |
| The scheduler fails | Its successor finds each unfinished start, drain and stop in the store, and completes it. |
