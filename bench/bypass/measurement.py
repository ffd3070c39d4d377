"""Runs one case on memif links."""

import collections
import contextlib
import dataclasses
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench.accounting import CpuUsage, read_stolen_seconds
from bench.affinity import make_affinity_prefix
from bench.bypass.dpdk import BypassDpdkGateway
from bench.bypass.ipsecgw import OWNER, BypassIpsecgw
from bench.bypass.testbed import BypassGateway, BypassTestbed, raise_priority, reserve_huge_pages
from bench.cases import Case
from bench.generator import GeneratorProcess
from bench.measurement import SAFETY_FIELDS, UNSATURATED, Measurement

BYPASS_GATEWAYS: dict[str, type[BypassGateway]] = {"bypass": BypassIpsecgw,
                                                   "bypass_dpdk": BypassDpdkGateway}
CONTROL_PLANE_ROLES = ("controller", "store")
MAX_LOSS_RATIO = 0.0001
# Beyond this, ipsec-secgw has smaller batches and colder caches, for which no credit makes up.
MAX_STARVED_SHARE = 0.1
MAX_VOID_TRIAL_COUNT = 6

# As tools/bench/bypass/trace_player.cc prints it, with gateway_drops and stolen_cores.
Trial = dict[str, Any]


def summarize_trials(trials: list[Trial], roles: list[str]) -> Measurement:
    """roles has the role of each element of a trial's cpu_seconds."""
    def sum_field(name: str) -> Any:
        return sum(trial[name] for trial in trials)

    counts = {name: sum_field(name) for name in SAFETY_FIELDS}
    loss_ratio = sum_field("lost_packet_count") / sum_field("sent_packet_count")
    assert not any(counts.values()), f"wrong output: {counts}, with a loss of {loss_ratio:.3%}"
    seconds = sum_field("window_seconds")
    cores: dict[str, float] = collections.defaultdict(float)
    for trial in trials:
        for role, cpu_seconds in zip(roles, trial["cpu_seconds"], strict=True):
            cores[role] += cpu_seconds / seconds
    starved_share = sum_field("starved_seconds") / seconds
    is_competitor = "ipsec-secgw" in cores
    if is_competitor:  # It polls, and pays nothing for polls that may have been empty.
        cores["ipsec-secgw"] *= 1 - starved_share
    conditions = {
        UNSATURATED: is_competitor and starved_share > MAX_STARVED_SHARE,
        f"loss above {MAX_LOSS_RATIO:.2%}": loss_ratio > MAX_LOSS_RATIO,
        "a tunnel was starved": sum_field("starved_tunnel_count") > 0,
        "a tunnel left the measured worker": any(trial.get("tunnel_nodes", [OWNER]) != [OWNER]
                                                 for trial in trials)}
    report = {"loss_ratio": loss_ratio, "starved_share": starved_share,
              "control_plane_cores": sum(cores.pop(role, 0) for role in CONTROL_PLANE_ROLES),
              "gateway_drops": dict(sum((collections.Counter(trial["gateway_drops"])
                                         for trial in trials), collections.Counter())),
              **{name: max(trial[name] for trial in trials)
                 for name in ("p50_delay_us", "p99_delay_us")}}
    cpu = CpuUsage(dict(cores), max(trial["stolen_cores"] for trial in trials))
    return Measurement(sum_field("arrived_packet_count") / seconds, cpu, report=report,
                       unmet_conditions=[name for name, is_unmet in conditions.items() if is_unmet])


def measure_trials(run_next_trial: Callable[[], Trial], roles: list[str], trial_count: int,
                   report_trial: Callable[[Measurement], None]) -> Measurement:
    """Repeat a few of the trials in which the generator did not saturate ipsec-secgw."""
    trials: list[Trial] = []
    void_results: list[Measurement] = []
    while len(trials) < trial_count:
        trial = run_next_trial()
        result = summarize_trials([trial], roles)
        report_trial(result)
        if UNSATURATED in result.unmet_conditions and len(void_results) < MAX_VOID_TRIAL_COUNT:
            void_results.append(result)
        else:
            trials.append(trial)
    return dataclasses.replace(summarize_trials(trials, roles), other_trials=void_results)


def start_generator(gateway: BypassGateway, seed: int) -> GeneratorProcess:
    testbed, case = gateway.testbed, gateway.testbed.case
    scenario = case.make_scenario(generator_thread_count=1)
    scenario["groups"][0] |= gateway.group_fields
    generator = GeneratorProcess(
        testbed.resources, testbed.directory,
        [*gateway.generator_prefix, *make_affinity_prefix(testbed.other_cores)], scenario,
        {"gateway_kind": gateway.kind, "seed": seed,
         "bypass": {"socket_path": str(testbed.socket_path), "links": testbed.links,
                    "max_queued_frame_count": case.queued_frames, "cores": testbed.network_cores,
                    "max_in_flight_count": case.window, "packet_count": case.packets,
                    **gateway.generator_options}})
    generator.read_line()
    raise_priority(generator.pid)
    return generator


@contextlib.contextmanager
def record_profile(testbed: BypassTestbed, path: Path) -> Iterator[None]:
    cores = [testbed.worker_core, testbed.frontend_core, *testbed.witness_cores]
    with subprocess.Popen(["perf", "record", "--quiet", "--freq=9973", "--no-buildid",
                           "--no-bpf-event", "--cpu", ",".join(map(str, cores)), "-o", path],
                          start_new_session=True) as profiler:
        try:
            raise_priority(profiler.pid)
            yield
        finally:
            profiler.terminate()


def run_trial(gateway: BypassGateway, generator: GeneratorProcess,
              profile_path: Path | None) -> Trial:
    testbed = gateway.testbed
    earlier_drops = collections.Counter(gateway.count_drops())
    generator.write_line({"pids": list(gateway.process_roles),
                          "tampers_with_capture": bool(testbed.case.tamper)})
    generator.read_line()
    start_time, stolen_seconds = time.monotonic(), read_stolen_seconds()
    with record_profile(testbed, profile_path) if profile_path else contextlib.nullcontext():
        generator.read_line()
    stolen_cores = (read_stolen_seconds() - stolen_seconds) / (time.monotonic() - start_time)
    trial: Trial = generator.read_line()
    return trial | {"gateway_drops": collections.Counter(gateway.count_drops()) - earlier_drops,
                    "stolen_cores": stolen_cores}


def run_bypass_case(case: Case, seed: int, report_trial: Callable[[Measurement], None],
                    profile_path: Path | None) -> Measurement:
    gateway_class = BYPASS_GATEWAYS[case.system]
    with contextlib.ExitStack() as resources:
        resources.enter_context(reserve_huge_pages(gateway_class.huge_page_mebibytes))
        directory = resources.enter_context(
            tempfile.TemporaryDirectory(prefix="ipsecgw-bench-", dir="/dev/shm"))
        gateway = gateway_class(BypassTestbed(case, Path(directory), resources))
        generator = start_generator(gateway, seed)
        gateway.start_processes(generator)
        for pid in gateway.process_roles:
            raise_priority(pid)
        measurement = measure_trials(lambda: run_trial(gateway, generator, profile_path),
                                     list(gateway.process_roles.values()), case.trials,
                                     report_trial)
    measurement.report["seed"] = seed
    return measurement
