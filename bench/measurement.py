"""Trials of traffic through a gateway, each with the gateway's CPU time."""

import contextlib
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.accounting import CpuUsage, FrameCounts, find_misplaced_work, measure_cpu_usage
from bench.affinity import (confine_processes, find_kernel_threads, find_threads,
                            make_affinity_prefix, pin_threads)
from bench.gateway import ExternalGateway, Gateway
from bench.generator import GeneratorProcess
from bench.testbed import Testbed

# Under load the generator's NAPI threads wake up from a timer, and not at the gateway's expense.
GENERATOR_COALESCING_US = 50
GENERATOR_EMPTY_POLL_COUNT = 100
SAFETY_FIELDS = ("sequence_reuse_count", "duplicate_delivery_count", "misdelivery_count")
UNSATURATED = "the generator did not saturate the competitor"


@dataclass
class Measurement:
    packets_per_second: float
    cpu: CpuUsage
    offered_rate: int = 0
    report: dict[str, Any] = field(default_factory=dict)  # As in docs/load-testing.md.
    # Why the efficiency does not count.
    unmet_conditions: list[str] = field(default_factory=list)
    # The other trials of the search that chose this one, in their order.
    other_trials: list["Measurement"] = field(default_factory=list)

    def compute_efficiency(self, omitted_role: str = "") -> float:
        """Return packets per CPU-second."""
        return self.packets_per_second / sum(count for role, count in self.cpu.cores.items()
                                             if role != omitted_role)


def start_generator(gateway: Gateway, seed: int) -> GeneratorProcess:
    testbed = gateway.testbed
    thread_count = min(32, max(1, len(testbed.generator_cores) * 5 // 7))
    return GeneratorProcess(
        testbed.resources, testbed.directory,
        [*testbed.namespace.command_prefix, *make_affinity_prefix(testbed.generator_cores)],
        testbed.case.make_scenario(thread_count),
        {"gateway_kind": gateway.kind, "state_directory": str(testbed.directory / "cluster"),
         "seed": seed, "network_namespace": testbed.generator_namespace.path,
         "peer_interface": testbed.get_generator_index(gateway.ingress_links[0]),
         "tenant_interface": testbed.get_generator_index(gateway.ingress_links[-1]),
         "node_interfaces": [{"node": node, "interface": testbed.get_generator_index(link)}
                             for node, link in gateway.ingress_links_by_node.items()]})


def pin_gateway(gateway: Gateway) -> dict[int, str]:
    """Return the roles of the kernel threads that work for the gateway, by PID."""
    testbed = gateway.testbed
    cores = testbed.cores_by_kind
    napi_pids = [pid for link in gateway.ingress_links
                 for pid in link.gateway_end.start_napi_threads(testbed.case.coalescing_us)]
    pin_threads(napi_pids, cores["napi"] or cores["edge"] or cores["worker"])
    confine_processes(gateway.process_roles, cores["other"])
    pin_threads(gateway.edge_threads, cores["edge"])
    pin_threads(gateway.worker_threads, cores["worker"])
    return dict.fromkeys(napi_pids, "napi") | {
        pid: "ksoftirqd" for pid, name in find_kernel_threads("ksoftirqd/").items()
        if int(name.split("/")[1]) in testbed.gateway_cores}


def pin_generator(testbed: Testbed, pid: int) -> None:
    thread_ids = find_threads([pid], "generator")
    pin_threads(thread_ids, testbed.generator_cores)
    pin_threads((pid for link in testbed.links for pid in link.generator_end.start_napi_threads(
                    GENERATOR_COALESCING_US, GENERATOR_EMPTY_POLL_COUNT)),
                testbed.generator_cores[len(thread_ids):] or testbed.generator_cores)


class TrafficSession:
    """The generator, with its tunnels connected."""

    def __init__(self, gateway: Gateway, seed: int, profile_path: Path | None = None) -> None:
        self.gateway = gateway
        self.profile_path = profile_path
        self.generator = start_generator(gateway, seed)
        if isinstance(gateway, ExternalGateway):
            gateway.start_with_tunnels(self.generator.read_line())
            self.generator.write_line("configured")
        self.generator.read_line()
        gateway.finish_setup()
        pin_generator(gateway.testbed, self.generator.pid)
        self.process_roles = gateway.process_roles | pin_gateway(gateway)

    def run_trial(self, packet_rate: int, seconds: float) -> Measurement:
        testbed = self.gateway.testbed
        begin_counts = FrameCounts.read(testbed)
        self.generator.write_line({"load_factor": packet_rate / testbed.case.packet_rate,
                                   "milliseconds": round(1000 * seconds)})
        with self._start_profiler():
            cpu = measure_cpu_usage(testbed, self.process_roles, self.generator.read_line())
        result = self.generator.read_line()
        report = result["report"]
        # No load excuses these, so a lower one must not hide them.
        assert not any(report[name] for name in SAFETY_FIELDS), report["failures"]
        return Measurement(
            result["arrived_packet_count"] / seconds, cpu, packet_rate, report,
            [*report["unmet_efficiency_conditions"],
             *find_misplaced_work(begin_counts, FrameCounts.read(testbed))])

    def _start_profiler(self) -> contextlib.AbstractContextManager[object]:
        if not self.profile_path:
            return contextlib.nullcontext()
        testbed = self.gateway.testbed
        cores = ",".join(map(str, testbed.generator_cores + testbed.gateway_cores))
        return subprocess.Popen(
            ["perf", "record", "--quiet", "-g", "--freq", "2500", "--no-buildid", "--cpu", cores,
             "-o", self.profile_path, "sleep", "1"])
