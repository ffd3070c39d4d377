# gRPC's timers on the monotonic clock

## Problem

Debian 12's Abseil waits until an absolute `CLOCK_REALTIME`, so a backward step of the system clock stops gRPC's timers for as long as the
step ([promise audit](promise-audit.md)). The first fix replaced Abseil's weak internal wait function. It included three internal headers, and
cast a private `Waiter` to its futex word.

`nm -D` shows that gRPC 1.51 imports two timed waits: `CondVar::WaitWithDeadline` in libgpr, and `CondVar::WaitWithTimeout` in libgrpc.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Abseil 20230802 or later | The real fix, but gRPC must be rebuilt with it. With such a release, the workaround compiles to nothing. |
| Interpose gRPC's public `gpr_cv_*` functions | Misses libgrpc's direct use of `CondVar`. |
| Interpose `syscall()`, and convert futex deadlines | It forwards variadic arguments that the caller may not have passed, for every library. |
| Interpose the two timed waits, and end them from a timer thread | A second wake-up for each timer, on nodes whose idle CPU time is already above its goal. |
| Interpose all five public methods of `CondVar`, with wait queues outside the object | Chosen. It needs only public headers, and no object's layout. |

## What it still assumes

It relies on ELF symbol interposition, which standard C++ does not define, so Abseil must be a shared library. A caller must hold its mutex
exclusively, because the public interface does not tell how it is held. Timed waits of `absl::Mutex` and `absl::Notification` are no longer
covered, and neither gRPC nor the gateway uses them. `tests/test_system_clock.py` reads each thread's futex call, so it fails if the
interposition stops working.

As before, a step between gRPC's reading of the system clock and the conversion, microseconds later, lengthened that one wait. It is [now bounded](bugs/clock-step-within-a-conversion.md).
