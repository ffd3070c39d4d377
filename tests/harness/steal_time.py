"""Postpones tests while a hypervisor withholds this machine's CPUs.

P3 to P5 assume that packet threads do not wait for a core. No test is skipped or repeated.
"""
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROBE_SECONDS = 0.5
PROBE_THREAD_COUNT = 8
MAX_STEAL_RATIO = 0.25
MIN_SIGNIFICANT_TICK_COUNT = 20


def _read_cpu_ticks() -> tuple[int, int]:
    """Return the machine's stolen ticks, and those plus the ticks in which it ran."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    return steal, user + nice + system + irq + softirq + steal


def _wake_up_until(end_time: float) -> None:
    while time.monotonic() < end_time:
        time.sleep(0.0005)


def measure_steal_ratio() -> float:
    """An idle CPU has no steal time, so threads wake up meanwhile as packet threads do."""
    initial_steal, initial_total = _read_cpu_ticks()
    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        executor.map(_wake_up_until, [time.monotonic() + PROBE_SECONDS] * PROBE_THREAD_COUNT)
    steal, total = _read_cpu_ticks()
    return (steal - initial_steal) / max(total - initial_total, MIN_SIGNIFICANT_TICK_COUNT)


class StealTimeWaiter:
    """All of its waits together last at most timeout_seconds."""

    def __init__(self, timeout_seconds: float) -> None:
        self._remaining_seconds = timeout_seconds

    def wait_for_low_steal_time(self) -> None:
        if self._remaining_seconds <= 0 or (ratio := measure_steal_ratio()) <= MAX_STEAL_RATIO:
            return
        start_time = time.monotonic()
        while (time.monotonic() < start_time + self._remaining_seconds
               and any(measure_steal_ratio() > MAX_STEAL_RATIO for _ in range(10))):
            time.sleep(1)
        wait_seconds = time.monotonic() - start_time
        self._remaining_seconds -= wait_seconds
        warnings.warn(f"waited {wait_seconds:.0f} s, because {ratio:.0%} of CPU time was stolen")
