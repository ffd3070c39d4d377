# Keys in core dumps

## Problem

Servers set `RLIMIT_CORE` to 0, and commands set nothing. The kernel does not apply that limit if `kernel.core_pattern` names a program, as it does once
`systemd-coredump` is installed. A failed check or the watchdog's SIGABRT then wrote the master key and the tenants' secrets to disk.

## Options

| Option | What it leaves |
|---|---|
| `PR_SET_DUMPABLE` 0 | `execve()` resets it, so it does not reach etcd, which replaces its launcher |
| `RLIMIT_CORE` 1 | It is inherited, is below the size of any core file, and `fs/coredump.c` aborts a piped dump at exactly this value. It cannot be set under a hard limit of 0, and does not cover a socket in `core_pattern` |
| `coredump_filter` 0 | It is inherited and covers every destination, but a dump still has the registers, which can hold a round key |

None suffices alone, so `main()` sets all three, for every command. A restart in place runs `main()` again.

## Cost

`/proc/PID/fd` of a process that is not dumpable needs `CAP_SYS_PTRACE`. `cluster up` passed its input to `ip` by such a path, which root in a container could no longer
open, and now passes it as the standard input. `cluster status` reads only `/proc/PID/stat`, which stays readable.

The tests do not change `core_pattern`, which is global. They check the inherited values, and abort a command after lifting its limit.
