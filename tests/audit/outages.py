"""Faults that accumulate: of the store, of the controllers and of a zone. Also store rollbacks."""

import contextlib
import dataclasses
import functools
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.faults import LONG_FAULT_SECONDS, Fault, FaultInjector
from audit.record import OUTAGE_LIMIT_SECONDS, Episode
from harness.process import wait_until
from harness.store import copy_disks, kill_processes

# Between the end of one step's episode and the next step. No packet may be lost meanwhile.
STEP_GAP_SECONDS = 2.5
# Longer than the shortest lifetimes, so that the lost writes include rekeys.
LOST_WRITES_SECONDS = 5
# For this long, the restored state gets the traffic and the replays of devices with newer SAs.
EXPOSURE_SECONDS = 4


class OutageInjector(FaultInjector):
    """The cluster has three zones. The manual promises P3 for every step."""

    def run_outages(self) -> None:
        sequences: list[Callable[[], list[list[Fault]]]] = [
            self._sample_store_outage, self._sample_controller_outage,
            *(functools.partial(self._sample_zone_loss, effect)
              for effect in ("kill", "pause", "cut off"))]
        for sample_steps in self._random.sample(sequences, len(sequences)):
            self._run_steps(sample_steps())

    def run_rollbacks(self, reconnect_devices: Callable[[], None]) -> None:
        """Processes that outlive the lost writes can detect their loss, and others cannot."""
        names = self._list_names("node", "frontend", "controller")
        selections: dict[str, list[str]] = {
            "no": [], "every": names,
            "some": [name for name in names if self._processes[name]["role"] != "node"
                     or self._random.random() < 0.3]}
        for label in self._random.sample([*selections], len(selections)):
            self._roll_back_store(f"roll back the store, restart {label} process",
                                  selections[label], reconnect_devices)

    def _list_loaded_nodes(self) -> list[str]:
        nodes = {tunnel["node"] for tunnel in self._cluster.run_json("tunnel list")["tunnels"]}
        return [name for name in self._list_names("node") if name in nodes]

    def _sample_faults(self, names: list[str], count: int,
                       effects: tuple[str, ...] = ("kill", "pause")) -> list[Fault]:
        return [Fault(self._random.choice(effects), name)
                for name in self._random.sample(names, count)]

    def _sample_store_outage(self) -> list[list[Fault]]:
        faults = [*self._sample_faults(self._list_loaded_nodes(), 2,
                                       ("kill", "pause", "cut off", "block sends of",
                                        "block receives of")),
                  *self._sample_faults(self._list_names("controller"), 2),
                  *self._sample_faults(self._list_names("frontend"), 1)]
        return [self._sample_faults(self._list_names("store"), self._random.randint(2, 3)),
                *([fault] for fault in self._random.sample(faults, len(faults)))]

    def _sample_controller_outage(self) -> list[list[Fault]]:
        return [[Fault("kill", name) for name in self._list_names("controller")],
                self._sample_faults(self._list_loaded_nodes(), 1)]

    def _sample_zone_loss(self, effect: str) -> list[list[Fault]]:
        zone = self._processes[self._select_process("controller")]["failure_domain"]
        names = [name for name, process in self._processes.items()
                 if process["failure_domain"] == zone]
        other_nodes = [name for name in self._list_names("node") if name not in names]
        return [[Fault(effect, name, reachable_names=tuple(names)) for name in names],
                self._sample_faults(other_nodes, 1)]

    def _run_steps(self, steps: list[list[Fault]]) -> None:
        """The faults of a step start together, and all are repaired after the last step."""
        episodes: list[Episode] = []
        with ThreadPoolExecutor(len(self._processes)) as executor:
            repairs: list[contextlib.ExitStack] = []
            try:
                for faults in steps:
                    description = ", ".join(f"{fault.effect} {fault.process_name}"
                                            for fault in faults)
                    if episodes:
                        description += f" after {episodes[0].description.partition(',')[0]}, ..."
                    print(f"{time.strftime('%T')} {description}", flush=True)
                    start_time = time.time()
                    repairs += executor.map(self._start_fault, faults)
                    time.sleep(OUTAGE_LIMIT_SECONDS)
                    self._request_probes()
                    time.sleep(LONG_FAULT_SECONDS - OUTAGE_LIMIT_SECONDS)
                    episodes.append(Episode(description, True, start_time, time.time(), 0))
                    time.sleep(STEP_GAP_SECONDS)
            finally:
                repair_time = time.time()
                list(executor.map(contextlib.ExitStack.close, repairs))
        # Without controllers, a route change waits for the repair, also between the steps.
        stops_bgp = {fault.process_name for fault in steps[0]} >= {*self._list_names("controller")}
        self._restart_processes([fault for faults in steps for fault in faults])
        self._episodes += [dataclasses.replace(
            episode, recovery_time=time.time(),
            repair_delay=0 if stops_bgp else repair_time - episode.repair_time)
            for episode in episodes]
        self._request_probes()
        time.sleep(STEP_GAP_SECONDS)

    def _roll_back_store(self, description: str, restarted_names: list[str],
                         reconnect_devices: Callable[[], None]) -> None:
        print(f"{time.strftime('%T')} {description}", flush=True)
        start_time = time.time()
        store_names = self._list_names("store")
        data_directory = self._cluster.state_directory / "data"
        copy_directory = data_directory.with_name("data-copy")
        copy_disks([self._processes[name]["pid"] for name in store_names], data_directory,
                   copy_directory)
        kill_processes(self._cluster, self._random.choice(self._list_loaded_nodes()))
        time.sleep(LOST_WRITES_SECONDS)
        kill_processes(self._cluster, *self._cluster.list_processes().keys()
                       & {*store_names, *restarted_names})
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
        with ThreadPoolExecutor(1) as executor:
            # It waits for is_ready, which needs the devices.
            start = executor.submit(self._cluster.try_command, "cluster up")
            self._wait_for_scheduler()
            time.sleep(EXPOSURE_SECONDS)
            reconnect_devices()
            start.result()
        self._cluster.run_json("cluster up")
        self._processes = self._cluster.list_processes()
        time.sleep(OUTAGE_LIMIT_SECONDS)
        self._episodes.append(Episode(description, False, start_time, time.time(), time.time(),
                                      is_rollback=True))
        self._request_probes()
        time.sleep(STEP_GAP_SECONDS)

    def _wait_for_scheduler(self) -> None:
        def has_scheduler() -> bool:
            with contextlib.suppress(AssertionError):  # No controller answers.
                return bool(self._cluster.run_json("cluster show")["scheduler"])
            return False

        wait_until(has_scheduler, "a scheduler runs", timeout=120)
