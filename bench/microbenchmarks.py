"""The CPU time of single stages, with packets from memory."""

import json
import statistics

from bench.accounting import CpuUsage
from bench.cases import Case
from bench.measurement import Measurement
from harness.process import BINARY_DIRECTORY, run_command

MEAN_PACKET_SIZE = 408  # Of `mixed`.


def run_microbenchmark(executable: str, name_pattern: str, seconds: float = 0.1) -> float:
    """Return the mean nanoseconds per packet of the matching benchmarks."""
    output = run_command([BINARY_DIRECTORY / executable, f"--benchmark_filter={name_pattern}",
                          f"--benchmark_min_time={seconds}", "--benchmark_format=json"]).stdout
    return statistics.fmean(result["real_time"] for result in json.loads(output)["benchmarks"])


def measure_worker(case: Case) -> Measurement:
    nanoseconds = run_microbenchmark(
        "node_benchmark", f"^process_mixed_packets/tunnels:{case.tunnels}/cipher:2/", case.seconds)
    return Measurement(1e9 / nanoseconds, CpuUsage({"node": 1}))


def measure_cipher_nanoseconds() -> float:
    small_time, large_time = (
        run_microbenchmark("esp_benchmark", f"^..crypt_packets/inner_size:{size}/keys:2048/.*:1$")
        for size in (64, 1400))
    return small_time + (large_time - small_time) * (MEAN_PACKET_SIZE - 64) / (1400 - 64)
