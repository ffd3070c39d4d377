"""Runs one case on a new testbed."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from bench.bypass.measurement import run_bypass_case
from bench.cases import Case
from bench.dpdk import DpdkGateway
from bench.dpdk_memory import measure_from_memory
from bench.gateway import Gateway
from bench.ipsecgw import Ipsecgw
from bench.load_search import LoadSearch
from bench.measurement import Measurement, TrafficSession
from bench.microbenchmarks import measure_worker
from bench.strongswan import StrongSwanGateway
from bench.testbed import Testbed

GATEWAYS: dict[str, type[Gateway]] = {"ipsecgw": Ipsecgw, "dpdk": DpdkGateway,
                                      "strongswan": StrongSwanGateway}


@contextlib.contextmanager
def create_testbed(case: Case) -> Iterator[Testbed]:
    with contextlib.ExitStack() as resources:
        directory = resources.enter_context(tempfile.TemporaryDirectory(prefix="ipsecgw-bench-"))
        yield Testbed(case, Path(directory), resources)


def run_case(case: Case, seed: int, report_trial: Callable[[Measurement], None],
             profile_path: Path | None = None) -> Measurement:
    """Call report_trial after each trial of a search."""
    if case.system == "worker_memory":
        return measure_worker(case)
    if case.uses_memif():
        return run_bypass_case(case, seed, report_trial, profile_path)
    with create_testbed(case) as testbed:
        if case.system == "dpdk_memory":
            return measure_from_memory(testbed, seed)
        session = TrafficSession(GATEWAYS[case.system](testbed), seed, profile_path)

        def run_trial(packet_rate: int, seconds: float) -> Measurement:
            trial = session.run_trial(packet_rate, seconds)
            report_trial(trial)
            return trial

        search = LoadSearch(run_trial, case.seconds)
        if case.search == "none":
            return search.measure_load(case.packet_rate)
        if case.search == "down":
            return search.lower_until_counted(case.packet_rate)
        return (search.find_highest_counted_load(case.packet_rate) if case.system == "ipsecgw"
                else search.find_best_efficiency(case.packet_rate))
