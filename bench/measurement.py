"""One run of traffic through a gateway, with the gateway's CPU time."""

import collections
import json
import os
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.affinity import (confine_processes, find_kernel_threads, find_threads,
                            make_affinity_prefix, pin_threads)
from bench.gateway import ExternalGateway, Gateway
from bench.testbed import GATEWAY_ADDRESS, GATEWAY_MAC, ROUTER_MAC, VXLAN_ADDRESS, Testbed
from harness.process import BINARY_DIRECTORY, run_command

# Under load the generator's NAPI threads wake up from a timer, and not at the gateway's expense.
GENERATOR_COALESCING_US = 50
GENERATOR_EMPTY_POLL_COUNT = 100


@dataclass
class Measurement:
    packets_per_second: float
    cores: dict[str, float]  # CPU time per second, by role.
    report: dict[str, Any] = field(default_factory=dict)  # As in docs/load-testing.md.
    stolen_cores: float = 0  # Steal time per second, over all cores.
    # The runs at higher rates that preceded this one, and missed a condition.
    rejected_runs: list["Measurement"] = field(default_factory=list)

    def compute_efficiency(self, role: str | None = None) -> float:
        """Return packets per CPU-second of role, or of the whole gateway."""
        return self.packets_per_second / (self.cores[role] if role else sum(self.cores.values()))


def read_cpu_seconds(pid: int) -> float:
    """Return the time for which the process ran, including the softirqs that interrupted it."""
    return time.clock_gettime(~pid << 3 | 2)  # The result of clock_getcpuclockid(pid).


def read_steal_seconds() -> float:
    """Return the total time for which a hypervisor has kept this machine's cores waiting."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_cores(process_roles: dict[int, str], window: dict[str, int],
                  profile_path: Path | None) -> tuple[dict[str, float], float]:
    """Return the CPU time per second of each role, and the steal time per second."""
    def sample_at(time_ns: int) -> tuple[float, dict[int, float]]:
        time.sleep(max(0, time_ns - time.monotonic_ns()) / 1e9)
        return time.monotonic(), {pid: read_cpu_seconds(pid) for pid in process_roles}

    begin_time, begin_samples = sample_at(window["begin_ns"])
    begin_steal_seconds = read_steal_seconds()
    if profile_path:
        run_command(["perf", "record", "-g", "--no-buildid", "--no-bpf-event", "-o", profile_path,
                     "--pid", ",".join(map(str, process_roles)), "sleep", 1])
    end_time, end_samples = sample_at(window["end_ns"])
    cores: dict[str, float] = collections.defaultdict(float)
    for pid, role in process_roles.items():
        cores[role] += (end_samples[pid] - begin_samples[pid]) / (end_time - begin_time)
    return dict(cores), (read_steal_seconds() - begin_steal_seconds) / (end_time - begin_time)


def start_generator(gateway: Gateway, seed: int) -> subprocess.Popen[str]:
    testbed = gateway.testbed
    thread_count = min(32, max(1, len(testbed.generator_cores) * 5 // 7))
    scenario_path = testbed.directory / "scenario.json"
    scenario_path.write_text(json.dumps(testbed.case.make_scenario(thread_count)))
    options_path = testbed.directory / "options.json"
    options_path.write_text(json.dumps({
        "gateway_kind": gateway.kind, "state_directory": str(testbed.directory / "cluster"),
        "seed": seed, "gateway_address": GATEWAY_ADDRESS, "vxlan_address": VXLAN_ADDRESS,
        "peer_interface": testbed.generator_wan, "tenant_interface": testbed.generator_lan,
        "gateway_mac": GATEWAY_MAC, "router_mac": ROUTER_MAC}))
    generator = testbed.resources.enter_context(subprocess.Popen(
        [*testbed.namespace.command_prefix, *make_affinity_prefix(testbed.generator_cores),
         BINARY_DIRECTORY / "ipsecgw-bench", scenario_path, options_path],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    testbed.resources.callback(generator.kill)
    return generator


def pin_gateway(gateway: Gateway) -> list[int]:
    """Return the PIDs of the kernel threads that work for the gateway."""
    testbed, case = gateway.testbed, gateway.testbed.case
    cores = testbed.cores_by_kind
    wan_pids, lan_pids = (testbed.start_napi_threads(interface, case.coalescing_us)
                          for interface in (testbed.wan, testbed.lan))
    pin_threads(wan_pids + lan_pids, cores["napi"] or cores["edge"])
    confine_processes(gateway.process_roles, cores["other"])
    pin_threads(gateway.edge_threads, cores["edge"])
    pin_threads(gateway.worker_threads, cores["worker"])
    return wan_pids + lan_pids + [pid for pid, name in find_kernel_threads("ksoftirqd/").items()
                                  if int(name.split("/")[1]) in testbed.gateway_cores]


def pin_generator(testbed: Testbed, pid: int) -> None:
    thread_ids = find_threads([pid], "generator")
    pin_threads(thread_ids, testbed.generator_cores)
    pin_threads((pid for interface in (testbed.generator_wan, testbed.generator_lan)
                 for pid in testbed.start_napi_threads(interface, GENERATOR_COALESCING_US,
                                                       GENERATOR_EMPTY_POLL_COUNT)),
                testbed.generator_cores[len(thread_ids):] or testbed.generator_cores)


def measure_gateway(gateway: Gateway, seed: int, profile_path: Path | None = None) -> Measurement:
    generator = start_generator(gateway, seed)
    assert generator.stdin and generator.stdout

    def parse_output(text: str) -> Any:
        assert text, f"ipsecgw-bench exited with {generator.wait()}"
        return json.loads(text)

    if isinstance(gateway, ExternalGateway):
        gateway.start_with_tunnels(parse_output(generator.stdout.readline()))
        print(file=generator.stdin, flush=True)
    parse_output(generator.stdout.readline())
    gateway.finish_setup()
    pin_generator(gateway.testbed, generator.pid)
    kernel_pids = pin_gateway(gateway)
    print(file=generator.stdin, flush=True)
    cores, stolen_cores = measure_cores(
        gateway.process_roles | dict.fromkeys(kernel_pids, "softirq"),
        parse_output(generator.stdout.readline()), profile_path)
    report = parse_output(generator.stdout.read())
    report["unmet_efficiency_conditions"] += gateway.list_unmet_conditions()
    return Measurement(report["delivered_packets_per_second"], cores, report, stolen_cores)
