"""The procedures of docs/operations.md, each on a deployment that is under checked load."""

import contextlib
import json
import re
import socketserver
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import IPSECGW, Cluster, Resource, manage_cluster
from harness.deployment import RUN_TIMEOUT_SECONDS, Deployment, manage_deployment
from harness.loopback_site import LoopbackSite
from harness.process import REPOSITORY_DIRECTORY, wait_until
from harness.scapy_endpoints import ScapyPeer, open_loopback_socket
from harness.timing import Timing

# `make previous-release` builds it.
PREVIOUS_IPSECGW = REPOSITORY_DIRECTORY / "build/previous/build/release/bin/ipsecgw"
ROLES = ("store", "controller", "frontend", "node")
# The run ends when the test closes the watched port.
SCENARIO = """
duration: 1s
peers: [{name: rekeying, child_lifetime: 10s}]
groups: [{name: a, count: 40, peer: rekeying, committed_rate: 1M, traffic: {packet_rate: 2000}}]
events: [{at: 0s, name: end, action: expect_fault, watch: "127.0.3.1:7000", timeout: 30min}]
"""


def make_machine(number: int, *roles: str) -> Resource:
    group = {"frontend_group": "edge"} if "frontend" in roles else {}
    return {"name": f"m{number}", "address": f"127.0.1.{number}", "roles": list(roles), **group}


MACHINES = [*(make_machine(number, "store", "controller", "node") for number in (1, 2, 3)),
            *(make_machine(number, "frontend", "node") for number in (4, 5))]


@pytest.fixture
def executable() -> Path:
    return IPSECGW


@pytest.fixture
def deployment(tmp_path: Path, executable: Path) -> Iterator[Deployment]:
    with manage_deployment(tmp_path) as managed_deployment:
        managed_deployment.executable = executable
        managed_deployment.generate_files(MACHINES).check_returncode()
        managed_deployment.start_roles()
        yield managed_deployment


def read_log(deployment: Deployment, name: str) -> str:
    return (deployment.directory / f"{name}.log").read_text()


@contextlib.contextmanager
def serve_watched_port(deployment: Deployment) -> Iterator[None]:
    with deployment.namespace.call_function(lambda: socketserver.TCPServer(
            ("127.0.3.1", 7000), socketserver.BaseRequestHandler)) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_under_load(deployment: Deployment, timing: Timing) -> Iterator[None]:
    """Require every promise, and no renegotiation, during the context."""
    directory = deployment.directory
    (directory / "scenario.yaml").write_text(SCENARIO)
    with serve_watched_port(deployment):
        load = deployment.start_process(
            "load", deployment.executable.with_name("ipsecgw-load"), "run",
            directory / "scenario.yaml", *deployment.api_options, "--address", "127.0.2.1",
            "--frontend-group", "edge", "--report", directory / "report.json",
            "--next-hop", "127.0.1.4:7410,127.0.1.5:7410,127.0.1.7:7410", *timing.get_arguments())
        wait_until(lambda: "end: expecting" in read_log(deployment, "load"),
                   "traffic flows", RUN_TIMEOUT_SECONDS)
        yield
        assert load.poll() is None, read_log(deployment, "load")
    assert load.wait(RUN_TIMEOUT_SECONDS) == 0, read_log(deployment, "load")[-2000:]
    report = json.loads((directory / "report.json").read_text())
    assert report["renegotiation_count"] == 0 and report["rekey_count"] > 0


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


def add_routes(deployment: Deployment, subnet_index: int) -> None:
    """Give every network more routes than a tunnel's command carries."""
    networks = deployment.read_api("export")["networks"]
    for network in networks:
        network["routes"] += [{**network["routes"][0], "prefix": f"172.16.{subnet_index}.{index}"}
                              for index in range(10)]
    (deployment.directory / "networks.json").write_text(json.dumps({"networks": networks}))
    deployment.run_json("apply", "-f", "networks.json", *deployment.api_options)


def retire_process(deployment: Deployment, name: str) -> None:
    if name.startswith("node"):
        deployment.run_json("node", "drain", name, *deployment.api_options)
    deployment.stop_role(name)


def start_again(deployment: Deployment, name: str) -> None:
    deployment.start_role(name)
    wait_until(lambda: re.search("is active|accepting IKE|controller .* started|as voting member",
                                 read_log(deployment, name)), f"{name} has started")
    if name.startswith("node"):
        deployment.run_json("node", "undrain", name, *deployment.api_options)
    wait_until_healthy(deployment)


def restart_in_turn(deployment: Deployment, *roles: str) -> None:
    for role in roles:
        for name in deployment.list_names(role):
            retire_process(deployment, name)
            start_again(deployment, name)


def change_credentials(deployment: Deployment, step: str, *roles: str) -> None:
    deployment.run_json("credentials", step, "--state-dir", "out")
    deployment.generate_files(MACHINES).check_returncode()
    restart_in_turn(deployment, *roles)


@pytest.mark.acceptance
@pytest.mark.parametrize("executable", [PREVIOUS_IPSECGW], ids=["previous"])
def test_release_is_upgraded(deployment: Deployment) -> None:
    with run_under_load(deployment, Timing(has_limits=True)):
        add_routes(deployment, subnet_index=0)
        deployment.executable = IPSECGW
        for index, role in enumerate(ROLES, 1):
            restart_in_turn(deployment, role)
            add_routes(deployment, index)


def test_each_role_is_added_and_replaced(deployment: Deployment, timing: Timing) -> None:
    added_machines = [make_machine(6, "store", "controller", "node"),
                      make_machine(7, "frontend", "node")]
    with run_under_load(deployment, timing):
        deployment.generate_files(MACHINES + added_machines).check_returncode()
        for name in ("store-m6", "controller-m6", "node-m6", "frontend-m7", "node-m7"):
            deployment.start_role(name)
        restart_in_turn(deployment, "controller", "store", "frontend", "node")

        for name in ("node-m3", "node-m5", "frontend-m5", "controller-m3", "store-m3"):
            retire_process(deployment, name)
        wait_until(lambda: deployment.read_api("cluster", "forget", "frontend-m5"),
                   "the stopped front end is forgotten")
        run_store_command(deployment, "remove-member", "store-m3")
        deployment.generate_files([*MACHINES[:2], MACHINES[3], *added_machines]).check_returncode()
        # With store-m3 still a member, the restart of another would end the quorum.
        restart_in_turn(deployment, "controller", "store")


def test_authorities_and_certificates_are_rotated(deployment: Deployment, timing: Timing) -> None:
    credentials = deployment.directory / "out/credentials"
    old_files = {path.name: path.read_text() for path in credentials.glob("*.*")}
    change_credentials(deployment, "add-authorities")  # The load is an API client, and needs them.
    with run_under_load(deployment, timing):
        restart_in_turn(deployment, *ROLES)
        change_credentials(deployment, "renew-certificates", *ROLES)
        change_credentials(deployment, "remove-old-authorities", *ROLES)
    change_credentials(deployment, "renew-api-token", "controller")

    distributed_paths = list(deployment.directory.glob("out/machines/*/credentials/*.*"))
    assert {path.name for path in distributed_paths} == old_files.keys() - {
        "ca.key", "store-ca.key", "api-ca.key", "api-ca.pem"}
    assert not any(old_files[path.name] in path.read_text() for path in distributed_paths)


def test_master_key_is_rotated(deployment: Deployment, timing: Timing) -> None:
    def run_with_controller_file(*arguments: str) -> subprocess.CompletedProcess[str]:
        return deployment.run_command(IPSECGW, "store", *arguments,
                                      "--config", deployment.get_config_path("controller-m1"))

    with run_under_load(deployment, timing):
        run_store_command(deployment, "backup", "old.backup")
        change_credentials(deployment, "add-master-key")
        assert "3 of 3 running controllers lack" in run_with_controller_file("rotate-key").stderr

        restart_in_turn(deployment, "controller")
        assert run_store_command(deployment, "rotate-key")["rewritten_record_count"] > 40
        change_credentials(deployment, "remove-old-master-keys", "controller")
        assert run_store_command(deployment, "rotate-key")["rewritten_record_count"] == 0
        restart_in_turn(deployment, "node")  # Those that never had the old key join the others.

    assert "the key differs" in run_with_controller_file("restore", "old.backup").stderr


@pytest.mark.acceptance
def test_store_of_previous_release_opens_whole(tmp_path: Path) -> None:
    commands = ("tenant list", "network list", "tunnel list")
    placement_fields = {"state", "node", "worker", "target_node", "fallback_node", "child_sa_count"}
    old_cluster = Cluster(tmp_path / "cluster", executable=PREVIOUS_IPSECGW)
    with manage_cluster(old_cluster.state_directory) as cluster:
        old_cluster.run_json("cluster up")
        with LoopbackSite(old_cluster) as site, open_loopback_socket() as new_socket:
            old_lists = [old_cluster.run_json(command) for command in commands]
            old_cluster.run_json("cluster down")

            cluster.run_json("cluster up")

            for command, old_list in zip(commands, old_lists):
                [(kind, [old_resource])] = old_list.items()
                [resource] = cluster.run_json(command)[kind]
                for field in old_resource.keys() - placement_fields:
                    assert resource[field] == old_resource[field], field
            # The stored IKE SA still works: the gateway uses it to replace the child SA.
            assert site.peer.receive_ike_request()[:8] == site.peer.ike._spi_i
            site.peer = ScapyPeer(new_socket, site.tunnel, site.config)
            site.check_round_trip()
