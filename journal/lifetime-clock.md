# The clock by which SAs age

Sessions store their timers as wall times, and pass between controllers. Release 0.2.0 let each controller's lifetime clock follow its
own system clock at 10%, and a new controller adopted the last heartbeat that it saw. A controller whose system clock stayed ahead thus
drifted away from the others, and rekeyed every tunnel of a shard that it took over. A delayed heartbeat shifted a new controller too.

| Option | Verdict |
|---|---|
| The median of the controllers' clocks | It jumps when a majority restarts after a step, and two survivors have no median. |
| One clock per session, from its last write | A new controller does not know the age of the records that it loads. |
| A clock record in the store | An idle cluster would write periodically. |
| Monotonic time from one reference, by query and answer | Chosen. The round trip bounds the error of an answer, which a heartbeat cannot. |

The clock no longer returns to the system's time, so certificates are checked against the system clock. Before, the shard used the
lifetime clock for them, which was wrong for ten times the length of a step.

If every controller restarts at once, the clock starts from a system clock again. A difference forward then causes paced rekeys, once,
and a difference backward moves each session's timers with it.
