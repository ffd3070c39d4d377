"""Runs one case on a new testbed."""

import contextlib
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from bench.cases import Case
from bench.dpdk import DpdkGateway
from bench.dpdk_memory import CAPTURE_PACKET_RATE, measure_from_memory
from bench.gateway import ExternalGateway
from bench.ipsecgw import Ipsecgw
from bench.measurement import Measurement, measure_gateway
from bench.strongswan import StrongSwanGateway
from bench.testbed import Testbed

MARGIN_SECONDS = 1.5  # In which packets arrive before and after the measurement window.
RATE_STEP = 0.9
COMPETITORS: dict[str, type[ExternalGateway]] = {"dpdk": DpdkGateway,
                                                 "strongswan": StrongSwanGateway}


@contextlib.contextmanager
def create_testbed(case: Case) -> Iterator[Testbed]:
    with contextlib.ExitStack() as resources:
        directory = resources.enter_context(tempfile.TemporaryDirectory(prefix="ipsecgw-bench-"))
        yield Testbed(case, Path(directory), resources)


def measure_case(case: Case, seed: int, profile_path: Path | None) -> Measurement:
    with create_testbed(case) as testbed:
        gateway = (Ipsecgw(testbed) if case.system == "ipsecgw"
                   else COMPETITORS[case.system](testbed))
        return measure_gateway(gateway, seed, profile_path)


def run_case(case: Case, seed: int, profile_path: Path | None = None) -> Measurement:
    if case.system == "dpdk_memory":
        with create_testbed(replace(case, packet_rate=CAPTURE_PACKET_RATE, seconds=1)) as testbed:
            return measure_from_memory(testbed, seed, case.seconds)
    if case.packet_rate == 0:
        # Below saturation a gateway that polls wastes its core, and above it any gateway wastes
        # time on packets that it drops. A competitor gets the better of its two figures.
        overload_rate = COMPETITORS[case.system].overload_packet_rate
        overloaded = run_case(replace(case, packet_rate=overload_rate), seed)
        # A gateway with a long queue delivers the packets of the window only after the run.
        mean_rate = overloaded.report["delivered_packet_count"] / (case.seconds + MARGIN_SECONDS)
        saturation_rate = int(max(overloaded.packets_per_second, mean_rate))
        assert saturation_rate > 0, f"{case.system} delivered no packet"
        saturated = run_case(replace(case, packet_rate=saturation_rate), seed, profile_path)
        return max(overloaded, saturated, key=Measurement.compute_efficiency)
    run = measure_case(case, seed, profile_path)
    if case.rate_count <= 1 or not run.report["unmet_efficiency_conditions"]:
        return run
    slower_run = run_case(replace(case, packet_rate=int(case.packet_rate * RATE_STEP),
                                  rate_count=case.rate_count - 1), seed, profile_path)
    return replace(slower_run, rejected_runs=[run, *slower_run.rejected_runs])
