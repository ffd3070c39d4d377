"""The life cycle of a local cluster."""

import collections
import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.api import CheckedConnection
from harness.cluster import Cluster, manage_cluster
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.process import wait_until
from harness.scapy_endpoints import ScapyPeer, open_loopback_socket
from harness.store import kill_processes

SIDECAR_ARGUMENTS = b"serve\0store"  # The member itself has become etcd.


def find_pids(cluster: Cluster, arguments: bytes = b"") -> set[int]:
    """Return the processes whose command line names a file of cluster, and has arguments."""
    pids = set()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            command_line = (path / "cmdline").read_bytes()
            if bytes(cluster.state_directory) + b"/" in command_line and arguments in command_line:
                pids.add(int(path.name))
    return pids


def check_processes_have_ended(cluster: Cluster) -> None:
    """The kernel kills a sidecar when its store member exits, so it can end a moment later."""
    sidecar_pids = find_pids(cluster, SIDECAR_ARGUMENTS)
    assert find_pids(cluster) <= sidecar_pids
    wait_until(lambda: not find_pids(cluster), "the sidecars have ended")


def test_up_starts_every_role_and_down_leaves_no_process(new_cluster: Cluster) -> None:
    processes = new_cluster.run_json("cluster up", nodes=6, controllers=3, frontends=2)["processes"]

    role_counts = collections.Counter(process["role"] for process in processes)
    assert role_counts == {"store": 3, "controller": 3, "frontend": 2, "node": 6}
    sidecar_pids = find_pids(new_cluster, SIDECAR_ARGUMENTS)
    assert len(sidecar_pids) == 3
    assert find_pids(new_cluster) - sidecar_pids == {process["pid"] for process in processes}
    assert list(new_cluster.get_node_states().values()) == ["active"] * 6

    for name in ("store-1", "controller-1", "node-1"):
        new_cluster.signal_process(name, signal.SIGSTOP)
    new_cluster.signal_process("node-2", signal.SIGKILL)
    new_cluster.run_json("cluster down")

    check_processes_have_ended(new_cluster)
    assert not new_cluster.list_processes()
    assert "error" in new_cluster.run_expecting_error("tenant list")


def test_up_after_down_keeps_options_and_configuration(new_cluster: Cluster) -> None:
    first_status = new_cluster.run_json("cluster up", nodes=5, workers=2, mtu=1500)
    with LoopbackSite(new_cluster) as site, open_loopback_socket() as udp_socket:
        new_cluster.run_json("cluster down")

        second_status = new_cluster.run_json("cluster up")

        assert second_status["api_endpoints"] == first_status["api_endpoints"]
        assert len(second_status["processes"]) == len(first_status["processes"])
        site.peer = ScapyPeer(udp_socket, site.tunnel, site.config)
        site.check_round_trip(payload_size=1372)


def test_up_on_running_cluster_restarts_only_exited_processes(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up")
    old_processes = new_cluster.list_processes()
    new_cluster.signal_process("node-2", signal.SIGKILL)
    assert "node-2" not in new_cluster.list_processes()
    assert new_cluster.run_json("cluster status")["exited_processes"] == ["node-2"]

    assert "other options" in new_cluster.run_expecting_error("cluster up", nodes=9)
    processes = new_cluster.run_json("cluster up")["processes"]

    assert [process["name"] for process in processes
            if process != old_processes[process["name"]]] == ["node-2"]


def test_up_waits_until_every_controller_has_heard_of_each_node(tmp_path: Path) -> None:
    """A controller that a node cannot reach hears of it late, through another controller."""
    def count_ready_nodes() -> list[int]:
        return [connection.call_api("GET", "/v1/cluster")["ready_node_count"]
                for connection in connections]

    with (contextlib.closing(NetworkNamespace()) as namespace,
          namespace.enter_with_calling_thread(), manage_cluster(tmp_path / "cluster") as cluster):
        cluster.run_json("cluster up", nodes=1, frontends=1, failure_timeout="3s")
        connections = [CheckedConnection(cluster, controller_index=index) for index in range(3)]
        # Commands ask controller-1 first, and the scheduler admits the node.
        index = 1 if cluster.run_json("cluster show")["scheduler"] == "controller-3" else 2
        _, port = cluster.read_role_config("node")["controllers"][index].split(":")
        kill_processes(cluster, "node-1")
        wait_until(lambda: count_ready_nodes() == [0, 0, 0], "node-1 has failed")
        namespace.drop_outgoing_packets(f"tcp dport {port} tcp flags == syn")

        cluster.run_json("cluster up")

        assert count_ready_nodes() == [1, 1, 1]


def test_up_restarts_one_controller_during_api_token_rotation(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=1, controllers=2, frontends=1)
    new_cluster.run_json("credentials renew-api-token")
    new_cluster.signal_process("controller-1", signal.SIGTERM)
    wait_until(lambda: "controller-1" not in new_cluster.list_processes(),
               "controller-1 has exited")

    new_cluster.run_json("cluster up")

    assert new_cluster.run_json("tenant create acme")["name"] == "acme"


def test_smallest_clusters_start_concurrently_without_privilege(tmp_path: Path) -> None:
    without_capabilities = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]

    def carry_packets(name: str) -> None:
        with manage_cluster(tmp_path / name, without_capabilities) as cluster:
            cluster.run_json("cluster up", nodes=1, controllers=1, frontends=1)
            with LoopbackSite(cluster) as site:
                site.check_round_trip()

    with ThreadPoolExecutor() as executor:
        list(executor.map(carry_packets, ["first", "second: with spaces"]))


def test_failed_start_reports_cause_and_leaves_no_process(tmp_path: Path) -> None:
    failing_etcd = tmp_path / "etcd"
    failing_etcd.write_text("#!/bin/sh\necho 'no space left on device' >&2\nexit 1\n")
    failing_etcd.chmod(0o755)

    with manage_cluster(tmp_path / "cluster", ["env", f"PATH={tmp_path}"]) as cluster:
        assert "no space left on device" in cluster.run_expecting_error("cluster up")
        check_processes_have_ended(cluster)


def test_up_refuses_address_that_is_not_local_or_in_use(tmp_path: Path) -> None:
    with (contextlib.closing(NetworkNamespace()) as namespace,
          manage_cluster(tmp_path / "first", namespace.command_prefix) as first_cluster,
          manage_cluster(tmp_path / "second", namespace.command_prefix) as second_cluster):
        first_cluster.run_json("cluster up", nodes=1, controllers=1, gateway_address="127.0.0.2")

        for address in ("192.0.2.1", "127.0.0.2"):
            error = second_cluster.run_expecting_error("cluster up", gateway_address=address)
            assert f"(--gateway-address): cannot bind UDP {address}:500" in error
        check_processes_have_ended(second_cluster)


@pytest.mark.parametrize("option, value", [
    ("nodes", "0"), ("nodes", "many"), ("controllers", "10"), ("node_rate", "10GB"),
    ("gateway_address", "192.0.2"), ("failure_timeout", "300"), ("output", "xml")])
def test_invalid_option_is_named_and_creates_nothing(new_cluster: Cluster, option: str,
                                                     value: str) -> None:
    assert f"error: {option}" in new_cluster.run_expecting_error("cluster up", **{option: value})
    assert not new_cluster.state_directory.exists()


def test_command_without_cluster_says_how_to_start_one(new_cluster: Cluster) -> None:
    for command in ("cluster status", "tenant list"):
        assert "ipsecgw cluster up" in new_cluster.run_expecting_error(command)
