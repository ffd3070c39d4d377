"""Measures the gateway's CPU time, and checks that no work ran on the other side's cores."""

import collections
import json
import os
import re
import time
from dataclasses import dataclass
from pathlib import Path

from bench.testbed import Testbed

# Of the generator's frames. Its own API calls and other programs receive a few packets too.
MAX_MISPLACED_SHARE = 0.01
IDLE_COLUMN, IO_WAIT_COLUMN, STEAL_COLUMN = 3, 4, 7


@dataclass(frozen=True)
class CpuSample:
    """Totals in seconds."""

    time: float
    processes: dict[int, float]  # By PID.
    stolen: float  # For how long a hypervisor has kept any core waiting.
    unused: float  # For how long the gateway's cores were idle or kept waiting.


@dataclass(frozen=True)
class CpuUsage:
    """CPU time per second."""

    cores: dict[str, float]  # By role.
    stolen_cores: float = 0
    # On the gateway's cores, but in none of its threads: the idle loop and other programs.
    unattributed_cores: float = 0


def read_cpu_seconds(pid: int) -> float:
    """Return the time for which the process ran, including the softirqs that interrupted it."""
    return time.clock_gettime(~pid << 3 | 2)  # The result of clock_getcpuclockid(pid).


def read_core_times() -> dict[str, list[float]]:
    """Return the columns of /proc/stat in seconds, by the name of the row."""
    return {name: [int(count) / os.sysconf("SC_CLK_TCK") for count in counts]
            for name, *counts in map(str.split, Path("/proc/stat").read_text().splitlines())}


def read_stolen_seconds() -> float:
    return read_core_times()["cpu"][STEAL_COLUMN]


def measure_cpu_usage(testbed: Testbed, process_roles: dict[int, str],
                      window: dict[str, int]) -> CpuUsage:
    def sample_at(time_ns: int) -> CpuSample:
        time.sleep(max(0, time_ns - time.monotonic_ns()) / 1e9)
        sample_time, processes = time.monotonic(), {pid: read_cpu_seconds(pid)
                                                    for pid in process_roles}
        rows = read_core_times()
        return CpuSample(sample_time, processes, rows["cpu"][STEAL_COLUMN],
                         sum(rows[f"cpu{core}"][column] for core in testbed.gateway_cores
                             for column in (IDLE_COLUMN, IO_WAIT_COLUMN, STEAL_COLUMN)))

    begin, end = sample_at(window["begin_ns"]), sample_at(window["end_ns"])
    seconds = end.time - begin.time
    cores: dict[str, float] = collections.defaultdict(float)
    for pid, role in process_roles.items():
        cores[role] += (end.processes[pid] - begin.processes[pid]) / seconds
    busy_cores = len(testbed.gateway_cores) - (end.unused - begin.unused) / seconds
    return CpuUsage(dict(cores), (end.stolen - begin.stolen) / seconds,
                    busy_cores - sum(cores.values()))


@dataclass(frozen=True)
class FrameCounts:
    """Totals of received frames, which are all equal if each side does its own receiving."""

    on_generator_interfaces: int
    in_generator_threads: int
    on_generator_cores: int

    @staticmethod
    def read(testbed: Testbed) -> "FrameCounts":
        ends = [link.generator_end for link in testbed.links]
        interfaces = json.loads(ends[0].run_command("ip -json -statistics link show type veth"))
        # veth counts every frame of a NAPI poll under this name, with or without XDP.
        statistics = ends[0].run_command("; ".join(f"ethtool -S {end.name}" for end in ends))
        rows = [[int(field, 16) for field in line.split()]
                for line in Path("/proc/net/softnet_stat").read_text().splitlines()]
        processed_count, core = 0, 12
        return FrameCounts(
            sum(interface["stats64"]["rx"]["packets"] for interface in interfaces),
            sum(map(int, re.findall(r"rx_queue_\d+_xdp_packets: (\d+)", statistics))),
            sum(row[processed_count] for row in rows if row[core] in testbed.generator_cores))


def find_misplaced_work(begin: FrameCounts, end: FrameCounts) -> list[str]:
    """Process clocks cover the gateway's threads on any core. This checks the kernel's work."""
    received_count = end.on_generator_interfaces - begin.on_generator_interfaces
    polled_count = end.in_generator_threads - begin.in_generator_threads
    counts = {
        "of the generator were received in the gateway's threads": received_count - polled_count,
        "that are not the generator's were received on its uncounted cores":
            end.on_generator_cores - begin.on_generator_cores - polled_count}
    return [f"{count} frames {description}" for description, count in counts.items()
            if count > MAX_MISPLACED_SHARE * received_count]
