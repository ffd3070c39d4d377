"""BGP sessions with BIRD and FRR, without graceful restart, through faults and route churn."""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.bgp_daemons import BIRD, FRR, HOLD_TIME_SECONDS
from harness.bgp_site import BgpNetwork, BgpRouter, get_site_prefix
from harness.namespace_site import NamespaceSite
from harness.process import wait_until

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]

CHURN_INTERVAL_SECONDS = 0.05
CONTROLLERS = ["controller-1", "controller-2", "controller-3"]


class FaultRun:
    def __init__(self, site: NamespaceSite, resources: contextlib.ExitStack) -> None:
        site.stop_captures()
        self.cluster = site.cluster
        self.network = BgpNetwork(site, "acme")
        self.routers = [BgpRouter(self.network, resources, daemon.name) for daemon in (BIRD, FRR)]
        for router, daemon in zip(self.routers, (BIRD, FRR)):
            router.start_daemon(daemon)
        for router in self.routers:
            router.wait_for_equal_routes()
        self.connections = [router.list_connections() for router in self.routers]
        self.random = random.Random(0)
        self._marker_numbers = itertools.cycle(range(100, 250))

    @contextlib.contextmanager
    def churn_routes(self) -> Iterator[None]:
        stop_event = threading.Event()

        def change_routes(generator: random.Random) -> None:
            while not stop_event.wait(CHURN_INTERVAL_SECONDS):
                router = generator.choice(self.routers)
                prefix = get_site_prefix(generator.randrange(20))
                if prefix in router.announced:
                    router.withdraw_prefix(prefix)
                else:
                    router.announce_prefix(prefix, has_long_path=generator.random() < 0.5)

        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            stack.callback(stop_event.set)
            future = executor.submit(change_routes, random.Random(self.random.random()))
            yield
        future.result()

    def change_network_route(self) -> None:
        self.network.toggle_route(f"10.3.{self.random.randrange(8)}.0/24")

    def move_tunnel(self) -> None:
        self.cluster.run_json(f"tunnel move {self.random.choice(self.routers).tunnel}")

    def kill_node(self) -> None:
        command = f"tunnel show {self.random.choice(self.routers).tunnel}"
        node = self.cluster.run_json(command)["node"]
        self.cluster.signal_process(node, signal.SIGKILL)
        wait_until(lambda: self.cluster.run_json(command)["node"] not in (node, None),
                   f"the tunnel has left {node}")

    def kill_controller(self) -> None:
        processes = self.cluster.list_processes()
        running = [name for name in CONTROLLERS if name in processes]
        self.cluster.signal_process(self.random.choice(running), signal.SIGKILL)

    def check_sessions(self) -> None:
        """Require that a new route of each router carries packets, on the first connections."""
        for router in self.routers:
            prefix = get_site_prefix(next(self._marker_numbers))
            router.announce_prefix(prefix)
            router.wait_for_paths(prefix)
            router.withdraw_prefix(prefix)
        assert [router.list_connections() for router in self.routers] == self.connections

    def check_final_routes(self) -> None:
        self.check_sessions()
        for router in self.routers:
            router.wait_for_equal_routes()

    def shuffle_faults(self, faults: list[Callable[[], None]]) -> list[Callable[[], None]]:
        return self.random.sample(faults, len(faults))


@pytest.fixture
def run(tmp_path: Path, resources: contextlib.ExitStack, data_path: str,
        request: pytest.FixtureRequest) -> FaultRun:
    fault_run = FaultRun(NamespaceSite(tmp_path, resources, data_path), resources)
    if request.node.get_closest_marker("acceptance"):
        seed = random.randrange(2**32)
        print(f"{seed=}")
        fault_run.random.seed(seed)
    return fault_run


@pytest.mark.parametrize("round_count", [1, pytest.param(34, marks=pytest.mark.acceptance)])
def test_moves_and_kills_reset_no_session(run: FaultRun, round_count: int) -> None:
    faults = [run.move_tunnel, run.kill_node, run.kill_controller] * round_count
    with run.churn_routes():
        for inject_fault in run.shuffle_faults(faults):
            run.change_network_route()
            inject_fault()
            run.check_sessions()
            run.cluster.run_json("cluster up")
    run.check_final_routes()


@pytest.mark.parametrize("outage_count", [1, pytest.param(25, marks=pytest.mark.acceptance)])
def test_kills_without_a_store_quorum_reset_no_session(run: FaultRun, outage_count: int) -> None:
    """A move and a node's restart need the store, so it returns after every four kills."""
    with run.churn_routes():
        for _ in range(outage_count):
            run.change_network_route()
            run.move_tunnel()
            for name in ("store-1", "store-2"):
                run.cluster.signal_process(name, signal.SIGKILL)
            for inject_fault in run.shuffle_faults([run.kill_node, run.kill_controller] * 2):
                inject_fault()
                run.check_sessions()
            run.cluster.run_json("cluster up")
    run.check_final_routes()


@pytest.mark.acceptance
def test_idle_sessions_outlive_every_controller_and_a_node(run: FaultRun) -> None:
    router, prefix = run.routers[0], get_site_prefix(1)
    router.announce_prefix(prefix)
    run.check_final_routes()
    node = run.cluster.run_json(f"tunnel show {router.tunnel}")["node"]
    process_ids = {name: process["pid"] for name, process in run.cluster.list_processes().items()}

    for names in (CONTROLLERS, [node]):
        for name in names:
            os.kill(process_ids[name], signal.SIGKILL)
        time.sleep(HOLD_TIME_SECONDS + 5)
        router.wait_for_paths(prefix)
    run.cluster.run_json("cluster up")

    run.change_network_route()
    run.check_final_routes()


def test_restart_in_turn_keeps_sessions_and_a_crash_of_everything_resets_them(
        run: FaultRun) -> None:
    for name in CONTROLLERS:
        run.cluster.signal_process(name, signal.SIGTERM)
        wait_until(lambda: name not in run.cluster.list_processes(), f"{name} has stopped")
        run.cluster.run_json("cluster up")
    run.check_sessions()

    router, prefix = run.routers[0], get_site_prefix(1)
    router.announce_prefix(prefix)
    router.wait_for_equal_routes()
    processes = sorted(run.cluster.list_processes(), key=lambda name: not name.startswith("store"))
    for name in processes[:3]:
        run.cluster.signal_process(name, signal.SIGKILL)
    router.withdraw_prefix(prefix)
    wait_until(lambda: not router.get_learned_routes(), "only the stored record has the route")
    for name in processes[3:]:
        run.cluster.signal_process(name, signal.SIGKILL)
    run.cluster.run_json("cluster up")

    for router, connections in zip(run.routers, run.connections):
        wait_until(lambda: router.list_connections() not in (connections, []),
                   f"{router.tunnel} has a new session")
    run.connections = [router.list_connections() for router in run.routers]
    run.check_final_routes()
