"""No timeout of a gateway process depends on the system clock, which a test cannot step."""

import contextlib
import platform
from pathlib import Path

from harness.cluster import Cluster
from harness.process import wait_until

FUTEX_WAIT_BITSET, FUTEX_COMMAND_MASK, FUTEX_CLOCK_REALTIME = 9, 0x7F, 0x100
FUTEX_SYSCALL_NUMBERS = {"x86_64": "202", "aarch64": "98"}


def list_timed_futex_operations(pid: int) -> list[int]:
    """Return the operation of each thread of pid that waits until an absolute time."""
    operations = []
    for path in Path(f"/proc/{pid}/task").glob("*/syscall"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            number, *arguments = path.read_text().split()
            if number == FUTEX_SYSCALL_NUMBERS[platform.machine()]:
                _, operation, _, timeout, *_ = (int(argument, 16) for argument in arguments)
                if operation & FUTEX_COMMAND_MASK == FUTEX_WAIT_BITSET and timeout:
                    operations.append(operation)
    return operations


def test_timer_threads_wait_on_the_monotonic_clock(cluster: Cluster) -> None:
    for name, process in cluster.list_processes().items():
        if process["role"] != "store":
            operations = wait_until(lambda: list_timed_futex_operations(process["pid"]),
                                    f"a timer thread of {name} waits")
            assert not any(operation & FUTEX_CLOCK_REALTIME for operation in operations), name
