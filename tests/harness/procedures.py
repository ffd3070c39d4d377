"""The steps of docs/operations.md, and the checked load under which tests perform them."""

import contextlib
import json
import re
import socketserver
import threading
from collections.abc import Callable, Iterator

import yaml

from harness.cluster import Resource
from harness.deployment import RUN_TIMEOUT_SECONDS, Deployment
from harness.process import wait_until
from harness.timing import Timing

ROLES = ("store", "controller", "frontend", "node")
SCENARIO = """
duration: 1s
peers: [{name: rekeying, child_lifetime: 10s}]
groups: [{name: a, count: 40, peer: rekeying, committed_rate: 1M, traffic: {packet_rate: 2000}}]
"""
WATCHED_ADDRESS, FIRST_WATCHED_PORT = "127.0.3.1", 7000


@contextlib.contextmanager
def serve_watched_port(deployment: Deployment, port: int) -> Iterator[None]:
    with deployment.namespace.call_function(lambda: socketserver.TCPServer(
            (WATCHED_ADDRESS, port), socketserver.BaseRequestHandler)) as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.01}).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_under_load(deployment: Deployment, timing: Timing, fault_count: int = 0,
                   lasts_for_a_rekey: bool = True) -> Iterator[Callable[[], None]]:
    """Require every promise, and no renegotiation, during the context.

    Call the context's value just before each of fault_count faults. It closes a port that the
    generator watches. The run ends when a last such port closes.
    """
    directory = deployment.directory
    events = [{"name": f"fault-{index}", "action": "expect_fault", "timeout": "30min",
               "watch": f"{WATCHED_ADDRESS}:{FIRST_WATCHED_PORT + index}",
               **({"after": f"fault-{index - 1}"} if index else {"at": "0s"})}
              for index in range(fault_count + 1)]
    (directory / "scenario.yaml").write_text(SCENARIO + yaml.safe_dump({"events": events}))
    load = deployment.start_process(
        "load", deployment.executable.with_name("ipsecgw-load"), "run", directory / "scenario.yaml",
        *deployment.api_options, *deployment.load_options, "--report", directory / "report.json",
        *timing.get_arguments())
    indexes = iter(range(len(events)))

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(contextlib.ExitStack()) for _ in events]
        for port, server in enumerate(servers, FIRST_WATCHED_PORT):
            server.enter_context(serve_watched_port(deployment, port))

        def wait_for_event(index: int) -> None:
            wait_until(lambda: f"fault-{index}: expecting" in deployment.read_log("load")
                       or load.poll() is not None, f"event {index} starts", RUN_TIMEOUT_SECONDS)
            assert load.poll() is None, deployment.read_log("load")

        def declare_fault() -> None:
            index = next(indexes)
            wait_for_event(index)
            servers[index].close()

        wait_for_event(0)
        yield declare_fault
        declare_fault()
    assert load.wait(RUN_TIMEOUT_SECONDS) == 0, deployment.read_log("load")[-2000:]
    report = json.loads((directory / "report.json").read_text())
    assert report["renegotiation_count"] == 0
    assert report["rekey_count"] > 0 or not lasts_for_a_rekey


def run_store_command(deployment: Deployment, *arguments: object) -> Resource:
    return deployment.run_json("store", *arguments,
                               "--config", deployment.get_config_path("controller-m1"))


def wait_until_healthy(deployment: Deployment) -> None:
    def list_voters() -> list[str]:
        members = run_store_command(deployment, "status")["members"]
        return sorted(member["name"] for member in members
                      if member["state"] in ("leader", "follower"))

    wait_until(lambda: list_voters() == deployment.list_names("store") and deployment.is_complete(),
               "the store and the cluster are healthy", RUN_TIMEOUT_SECONDS)


def retire_process(deployment: Deployment, name: str) -> None:
    if name.startswith("node"):
        deployment.run_json("node", "drain", name, *deployment.api_options)
    deployment.stop_role(name)


def start_again(deployment: Deployment, name: str) -> None:
    deployment.start_role(name)
    wait_until(lambda: re.search("is active|accepting IKE|controller .* started|as voting member",
                                 deployment.read_log(name)), f"{name} has started")
    if name.startswith("node"):
        deployment.run_json("node", "undrain", name, *deployment.api_options)
    wait_until_healthy(deployment)
    if name.startswith("frontend"):
        deployment.wait_until_routable(name)


def restart_in_turn(deployment: Deployment, *roles: str) -> None:
    for role in roles:
        for name in deployment.list_names(role):
            retire_process(deployment, name)
            start_again(deployment, name)
