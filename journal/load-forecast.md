# Load forecast

## Problem

The autoscaler sized the pool for the present load. In the replay, a fivefold rise within 30 minutes put 21% of the load above capacity, because a machine takes
3 minutes to start. A lower `target_utilization` of 0.7 left 8%, and cost 1.38 times the least possible node-hours instead of 1.17.

## Design

The pool needs room for the rise during one machine start, and only while such a rise can happen. So the forecast predicts a rise, and adds it to the present load.

- **Trend:** the lesser of the last two minutes' rises. With the last one alone, each step of the load would start five times the machines that it needs.
- **Earlier weeks:** the steepest rise near this time of the week, up to the level that followed it.
- The forecast has to fit the hot utilization, not the target. The gap between those is already paid for, so slow ramps and noise cost nothing.
- The history is one record for each hour, which the scheduler rewrites each minute, in a ring of three weeks. The write bypasses the scheduler's queue, so that no change waits behind it.

Front ends use the same formula, history and phases. Their first test found a fault: when a front end joined, the others' rates still covered the second before,
so the moved traffic counted twice and one more machine started. A change of the members now discards all samples.

## Results

60,000 tunnels, and machines that start in 3 minutes. Each row is one run. The design was developed on the fixed ramp of 30 minutes, and the random ramps ran only afterwards.

| Ramps | Seconds between summaries | Days | Worst excess, week 1 | Later | Ratio to the lower bound, later |
|---|---|---|---|---|---|
| Fixed, no forecast | 60 | 2 | 20.4% | | 1.170 over both days |
| Fixed, forecast without early rebalancing | 60 | 8 | 20.4% | 1.26% | 1.187 |
| Fixed | 60 | 8 | 20.4% | 0.01% | 1.186 |
| Fixed | 60 | 14 | 20.4% | 1.88% | 1.183 |
| Random, seeds 101 to 103 | 15 | 14 | 25, 28, 32% | 0.54, 0.17, 0.36% | 1.182, 1.175, 1.176 |

- **The trend does nothing for the worst minute.** It needs two minutes to see a rise, and its machines three more. It only shortens the shortage.
- **Early rebalancing takes the second Monday from 1.26% to 0.01%**, with summaries a minute apart. The load then jumps by 13% between two of them, and workers just below the hot
  utilization overflowed while new nodes were empty. Over the whole second week the excess still reaches 1.88%. The day and the cause of that are not known.
- **1.1 times the lower bound is out of reach** at a `target_utilization` of 0.85, which alone costs 1.17. The forecast adds about 0.01. A higher target was not tried.
- In a shortage, 80% of the replay's CPU time explained refusals of rebalancing moves that nobody read. Optional moves no longer get an explanation.
