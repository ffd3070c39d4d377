"""P1 and P2 on the wire when the store's disks return to a copy from the middle of a protocol."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time

import pytest

from harness.cluster import Cluster
from harness.process import wait_until
from harness.replaying_device import ReplayingDevice
from harness.store import STORE_MEMBERS, copy_disks, kill_processes

MOMENTS = ("handshake", "rekey", "move", "failover")
RESTARTS = ("all", "some", "none")
CHILD_LIFETIME_SECONDS = 12
# How long the restored state is exposed to traffic and replays before a device may replace it.
EXPOSURE_SECONDS = 4
RECOVERY_TIMEOUT_SECONDS = 120


class RollbackRun:
    def __init__(self, cluster: Cluster, resources: contextlib.ExitStack, seed: int) -> None:
        print(f"{seed=}")
        self._cluster = cluster
        self._random = random.Random(seed)
        self._copy_directory = cluster.state_directory.with_name("disk-copies")
        cluster.run_json("cluster up", nodes=4, controllers=2, frontends=1)
        self._device = resources.enter_context(
            ReplayingDevice(cluster, vni=100, child_lifetime=f"{CHILD_LIFETIME_SECONDS}s"))
        self._wait_for_packets()

    def run_round(self, moment: str, restarts: str) -> None:
        print(f"{moment=} {restarts=}")
        self._copy_disks_during(moment)
        self._wait_for_packets()

        self._device.may_reconnect = False
        kill_processes(self._cluster, *STORE_MEMBERS, *self._choose_processes(restarts))
        shutil.rmtree(self._cluster.state_directory / "data")
        shutil.move(self._copy_directory, self._cluster.state_directory / "data")
        # It waits for is_ready, which a device with newer SAs than the store's can delay.
        starter = threading.Thread(target=self._cluster.try_command, args=("cluster up",))
        starter.start()
        wait_until(self._find_node, "the tunnel has a node", RECOVERY_TIMEOUT_SECONDS)
        time.sleep(EXPOSURE_SECONDS)
        self._device.may_reconnect = True
        self._wait_for_packets()
        starter.join()
        assert self._device.list_violations() == []

    def _choose_processes(self, restarts: str) -> list[str]:
        names = sorted(self._cluster.list_processes().keys() - set(STORE_MEMBERS))
        if restarts == "some":
            # A controller or front end that survives would end the cluster's generation at once.
            return [name for name in names
                    if not name.startswith("node") or self._random.random() < 0.3]
        return names if restarts == "all" else []

    def _wait_until_reconnected(self) -> None:
        wait_until(lambda: not self._device.must_reconnect, "the device reconnects")

    def _copy_disks_during(self, moment: str) -> None:
        processes = self._cluster.list_processes()
        store_pids = [processes[name]["pid"] for name in STORE_MEMBERS]
        with contextlib.ExitStack() as stack:
            if moment == "handshake":
                self._device.must_reconnect = True
                stack.callback(self._wait_until_reconnected)
            elif moment == "rekey":
                self._device.has_held_rekey, self._device.holds_rekeys = False, True
                stack.callback(self._finish_rekey)
                wait_until(lambda: self._device.has_held_rekey, "the gateway starts a rekey", 60)
            elif moment == "move":
                mover = threading.Thread(target=self._cluster.try_command,
                                         args=(f"tunnel move {self._device.tunnel_name}",))
                mover.start()
                stack.callback(mover.join)
            else:
                node = wait_until(self._find_node, "the tunnel has a node")
                os.kill(processes[node]["pid"], signal.SIGKILL)
            time.sleep(self._random.uniform(0, 0.1) * self._random.random())
            copy_disks(store_pids, self._cluster.state_directory / "data", self._copy_directory)

    def _finish_rekey(self) -> None:
        sa_count = self._device.count_child_sas()
        self._device.holds_rekeys = False
        wait_until(lambda: self._device.count_child_sas() > sa_count, "the rekey completes", 60)

    def _find_node(self) -> str | None:
        with contextlib.suppress(AssertionError):  # No controller answers.
            return self._cluster.run_json(f"tunnel show {self._device.tunnel_name}").get("node")
        return None

    def _wait_for_packets(self) -> None:
        expected_counts = [count + 25 for count in self._device.count_packets()]
        wait_until(lambda: all(count >= expected_count for count, expected_count
                               in zip(self._device.count_packets(), expected_counts)),
                   "the tunnel carries packets both ways", RECOVERY_TIMEOUT_SECONDS)


@pytest.mark.parametrize("moment, restarts", [
    ("rekey", "all"), ("failover", "some"), ("move", "none"), ("handshake", "some")])
def test_rollback_repeats_no_number(new_cluster: Cluster, resources: contextlib.ExitStack,
                                    moment: str, restarts: str) -> None:
    RollbackRun(new_cluster, resources, seed=1).run_round(moment, restarts)


@pytest.mark.acceptance
@pytest.mark.parametrize("restarts", RESTARTS)
def test_many_rollbacks_repeat_no_number(new_cluster: Cluster, resources: contextlib.ExitStack,
                                         restarts: str) -> None:
    run = RollbackRun(new_cluster, resources, seed=random.getrandbits(32))
    for moment in 3 * MOMENTS:
        run.run_round(moment, restarts)
