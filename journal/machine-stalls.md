# Telling a stall of the machine from one of the gateway

## Problem

The checker counts a late packet against a move or a fault: a pause of 10 ms at the end of a 100 ms bin violates P4. On
an otherwise idle virtual machine, `fast_move` failed two runs of three with no packet lost, and `node_death` once
reported an outage of 5.7 s (`baseline.md`). In those rounds the virtual CPUs had waited 66 and 181 s for the host,
against 2 s in the round that passed. The check was wrong in one respect: it charged the gateway for time in which the
machine was not running.

## Options

| Option | Outcome |
|---|---|
| Count a packet in the bin in which it was sent | Rejected. Throughput would then measure only loss, and a move that pauses for a second would pass. |
| Raise the delay thresholds | Rejected for the same reason, by degree. |
| Excuse delay while the generator itself lags | Rejected. One failing run had a generator lag of only 4.5 ms, because the host stalls each virtual CPU by itself. And a gateway that starves the generator would excuse itself. |
| Read steal time from `/proc/stat` | Its resolution is 10 ms, the size of the effect. |
| One sleeping thread on each CPU (chosen) | A wake-up that is late by more than the thread's run-queue time was held up outside the kernel. |

Only the overlap of a packet's time in the gateway with such a stall is subtracted. The queue that a stall leaves behind,
every loss and the delay percentiles still count, so on hardware the check is unchanged. With a load average of 70 on 32
CPUs, the monitor found 2 ms and 20 ms of stalls in two samples of 5 s, so load inside the machine excuses nothing.

## Which stalls can have held a packet

At first a stall of any CPU was subtracted, whether or not the packet needed that CPU. An idle virtual CPU that the host neglected for
a second would thus have excused any pause in that second.

| Option | Outcome |
|---|---|
| A fixed cap on the subtraction | Rejected. It excuses unrelated short stalls, and charges the gateway for real long ones. |
| Sample the CPU of each gateway thread | Rejected. With hundreds of processes nearly every CPU has one, and reading them takes longer than a stall. |
| Require that the arrival follows from the stall's end (chosen) | A packet that a CPU holds cannot arrive during the stall, and arrives soon after it. |

The checker walks back from the arrival through one CPU's stalls, and stops at the first one whose end is followed by a wait longer than the
stall itself. That allows for the backlog of a thread that is up to half busy. It never subtracts more than the old rule. An unrelated
stall still counts if it happens to end just before the arrival.

## Contention inside the machine

`chaos.yaml` had P4 bins of 43 to 79% on 8 cores, with no packet lost. To tell the moves from the kernel's scheduler, one
run of 70 s had its packet and generator threads set to `SCHED_RR` by hand, on 18 cores with a load average of 50. Its
worst bin over 336 moves was 99.1%. The slow bins are therefore packet threads waiting for a core, not moves.

A switch that took real-time priority wherever `RLIMIT_RTPRIO` allows it was written and dropped: the test machine does not
permit raising that limit, so it could not be tested. No other figure uses real-time priority. A 100 µs scheduler slice,
which needs no privilege, lowered the p99.9 wake-up delay of a test loop under the same load from 3.5-4.4 ms to 1.8-2.7 ms.
It is not adopted, because its effect on batching is unmeasured. The large scenarios need idle cores instead.
