"""Episodes of faults, injected through the PIDs that `cluster status` reports."""

import contextlib
import os
import queue
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from audit.record import OUTAGE_LIMIT_SECONDS, Episode
from harness.cluster import Cluster
from harness.faults import inject_fault
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, wait_until

ROLES = ("node", "frontend", "controller", "store")
PARTITION_DIRECTIONS = {"cut off": "both", "block sends of": "send", "block receives of": "receive"}
# The node still exchanges packets with the front ends, but no witness learns its counters.
LEDGER_PARTITION = "block ledger of"
# It outlasts the limit of P3, so the repair cannot be what restores the tunnels.
LONG_FAULT_SECONDS = 3.6
# A kill, a pause and a partition of each role, and LEDGER_PARTITION.
SINGLE_FAULT_COUNT = 3 * len(ROLES) + 1


class Fault(NamedTuple):
    effect: str
    process_name: str
    delay: float = 0
    duration: float = LONG_FAULT_SECONDS
    reachable_names: tuple[str, ...] = ()  # The processes on its side of a partition.


class FaultInjector:
    def __init__(self, cluster: Cluster, namespace: NetworkNamespace, generator: random.Random,
                 request_probes: Callable[[], None], episodes: list[Episode],
                 has_time_limits: bool) -> None:
        self._cluster = cluster
        self._namespace = namespace
        self._random = generator
        self._request_probes = request_probes
        self._episodes = episodes
        self._has_time_limits = has_time_limits
        self._processes = cluster.list_processes()
        self._api_ports = {int(endpoint.rsplit(":", 1)[1])
                           for endpoint in cluster.run_json("cluster status")["api_endpoints"]}

    def run_all_episodes(self, single_episode_count: int, overlapping_episode_count: int) -> None:
        """Kill, pause and cut off each role alone, between episodes of overlapping faults."""
        single_faults = [(effect, role) for role in ROLES for effect
                         in ("kill", "pause", self._random.choice([*PARTITION_DIRECTIONS]))]
        single_faults.append((LEDGER_PARTITION, "node"))
        plan = [*self._random.sample(single_faults, single_episode_count),
                *[None] * overlapping_episode_count]
        for single_fault in self._random.sample(plan, len(plan)):
            if single_fault:
                effect, role = single_fault
                self._run_episode([Fault(effect, self._select_process(role))], is_tolerated=True)
            else:
                self._run_episode(self._sample_overlapping_faults(), is_tolerated=False)
        self._run_episode([Fault("kill", name) for name in self._list_names("controller", "store")],
                          is_tolerated=True)
        self._run_episode([Fault("kill", name, duration=0.2) for name in self._list_names(*ROLES)],
                          is_tolerated=False)

    def _list_names(self, *roles: str) -> list[str]:
        return [name for name, process in self._processes.items() if process["role"] in roles]

    def _select_process(self, role: str) -> str:
        name = self._random.choice(self._list_names(role))
        if self._random.random() < 0.25:
            return name
        if role == "controller":
            return str(self._cluster.run_json("cluster show")["scheduler"] or name)
        members = self._cluster.run_json("store status")["members"] if role == "store" else []
        return next((member["name"] for member in members if member["state"] == "leader"), name)

    def _sample_overlapping_faults(self) -> list[Fault]:
        return [Fault(self._random.choice(("kill", "pause") * 2 + (*PARTITION_DIRECTIONS,)), name,
                      self._random.uniform(0, 1), self._random.uniform(0.1, 1.5))
                for name in self._random.sample([*self._processes], self._random.randint(3, 7))]

    def _run_episode(self, faults: list[Fault], is_tolerated: bool) -> None:
        description = ", ".join(f"{fault.effect} {fault.process_name}" for fault in faults)
        start_times: queue.SimpleQueue[float] = queue.SimpleQueue()
        print(f"{time.strftime('%T')} {description}", flush=True)
        with ThreadPoolExecutor(len(faults)) as executor:
            injections = executor.map(
                lambda fault: self._inject_fault(fault, lambda: start_times.put(time.time())),
                faults)
            start_time = start_times.get(timeout=TIMEOUT_SECONDS)
            if is_tolerated:
                time.sleep(OUTAGE_LIMIT_SECONDS)
                self._request_probes()  # The first packets of the idle tunnels.
            list(injections)
        repair_time = time.time()
        self._restart_processes(faults)
        if not is_tolerated:
            if not self._has_time_limits:  # New child SAs need answers from the audit's devices.
                wait_until(self._have_tunnels_resumed, "every tunnel has resumed")
            time.sleep(OUTAGE_LIMIT_SECONDS)
        self._episodes.append(
            Episode(description, is_tolerated, start_time, repair_time, time.time()))
        self._request_probes()
        time.sleep(0.5)

    def _restart_processes(self, faults: list[Fault]) -> None:
        # A front end that makes no progress is killed by a sibling.
        expected_names = {fault.process_name for fault in faults if fault.effect == "kill" or (
            fault.effect == "pause" and fault.process_name in self._list_names("frontend"))}
        exited_names = self._processes.keys() - self._cluster.list_processes().keys()
        assert exited_names <= expected_names, f"{exited_names - expected_names} exited"
        self._cluster.run_json("cluster up")
        self._processes = self._cluster.list_processes()

    def _have_tunnels_resumed(self) -> bool:
        reasons = self._cluster.run_json("cluster show")["unready_reasons"]
        return not any("have not resumed" in reason for reason in reasons)

    def _inject_fault(self, fault: Fault, report_start: Callable[[], None]) -> None:
        time.sleep(fault.delay)
        report_start()
        with self._start_fault(fault):
            time.sleep(fault.duration)

    def _start_fault(self, fault: Fault) -> contextlib.ExitStack:
        """Closing the result ends a pause or a partition."""
        repair = contextlib.ExitStack()
        pid = self._processes[fault.process_name]["pid"]
        if fault.effect == "kill":
            os.kill(pid, signal.SIGKILL)
        elif fault.effect == "pause":
            os.kill(pid, signal.SIGSTOP)
            repair.enter_context(contextlib.suppress(ProcessLookupError))
            repair.callback(os.kill, pid, signal.SIGCONT)
        else:
            roles = ["node"] if fault.effect == LEDGER_PARTITION else ROLES
            peers = set(self._list_names(*roles)) - {fault.process_name, *fault.reachable_names}
            repair.enter_context(inject_fault(
                self._namespace, "impair", state_dir=self._cluster.state_directory,
                process=fault.process_name, peer=",".join(peers), loss="100%",
                direction=PARTITION_DIRECTIONS.get(fault.effect, "send")))
        return repair
