"""Measures how much CPU time and speed the host withholds from this machine."""

import hashlib
import os
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from harness.process import Value

LOOP_ITERATION_COUNT = 5000
LOOP_INTERVAL_SECONDS = 0.1


class HostSample(NamedTuple):
    """Means over a period."""

    stolen_core_count: float
    loop_seconds: float


def _read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def _read_run_queue_seconds() -> float:
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


def _time_fixed_loop() -> float:
    """Omit the time on the run queue, which load inside the machine causes."""
    start_time = time.monotonic() - _read_run_queue_seconds()
    hashlib.pbkdf2_hmac("sha256", b"", b"", LOOP_ITERATION_COUNT)
    return time.monotonic() - _read_run_queue_seconds() - start_time


def _sample_until(stop_event: threading.Event) -> HostSample:
    start_time, initial_steal_seconds = time.monotonic(), _read_steal_seconds()
    loop_times = [_time_fixed_loop()]
    # The kernel wakes this thread on an idle core if there is one.
    while not stop_event.wait(LOOP_INTERVAL_SECONDS):
        loop_times.append(_time_fixed_loop())
    steal_seconds = _read_steal_seconds() - initial_steal_seconds
    return HostSample(steal_seconds / (time.monotonic() - start_time), statistics.mean(loop_times))


def monitor_host(function: Callable[[], Value]) -> tuple[Value, HostSample]:
    """Return the result of function, and the state of the host while it ran."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(max_workers=1) as executor:
        sampling = executor.submit(_sample_until, stop_event)
        try:
            result = function()
        finally:
            stop_event.set()
        return result, sampling.result()
