# Build time

## Problem

Three builds and 914 runs of clang-tidy parsed the same headers, and a change of one `.proto` file recompiled most of the tree.

## Options

CPU seconds on a loaded 32-core VM, for files of `src/control_plane/shard`, which has 52:

| Option | Compiled | Seconds |
|---|---|---|
| g++ `-O2`, as before | `tunnel_session.cc` | 13.8 |
| clang `-O1`, library headers precompiled | The same | 9.7 |
| clang `-O0`, library headers precompiled | The same | 7.0 |
| The same, syntax only | The same | 5.4 |
| g++ `-O2`, one batch | 16 files | 32.1 |
| clang `-O0`, precompiled, one batch | 16 files | 14.6 |
| clang `-O0`, precompiled, one batch | All 52 | 27.6 |

Precompiled headers were the first guess, and gain only a factor of two: `-ftime-trace` shows the rest in the project's own headers and in the templates that they
instantiate, with no single large item. Batches share that work too.

## Decision

Each target is compiled in batches of at most 16 files. Larger batches save more CPU time, but one edit then waits longer, and the largest module bounds a parallel build.

CMake's `UNITY_BUILD` writes absolute paths into the batch, so ccache would share nothing between checkouts. `cmake/unity.cmake` writes paths relative to `src/`.

The cost: about 50 names in unnamed namespaces had to become unique within their target, and a missing `#include` can go unnoticed. `-DIPSECGW_BATCH_SIZE=1` finds those.

## The sanitizer build

CPU seconds for `ledger_test` under ASan and UBSan, in one run each on a loaded machine:

| Flags | Build | Run |
|---|---|---|
| `-O0` with `trace-cmp`, as before | 154 | 39 |
| `-O0` | 148 | 29 |
| `-O1` | About 270 | 12 |

The whole suite had taken 120 minutes of summed test time at `-O0`, and its longest test 5 minutes, so `-O1` pays for its build. Only `make fuzz` keeps `trace-cmp`.
