"""Local clusters on the direct path: their links and namespaces, and faults on those links."""

import contextlib
import math
import multiprocessing
import os
import signal
import time
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster, manage_cluster, scrape_metrics
from harness.faults import inject_fault, prepare_link_faults
from harness.flood import run_flood
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, run_command, wait_until
from harness.scapy_endpoints import build_udp_packet, open_loopback_socket

OPTIONS = {"data_path": "direct", "gateway_address": "127.1.0.1", "vxlan_address": "127.1.0.2",
           "controllers": 1}
SILENCE_SECONDS = 1
OUTBOUND_PACKET = build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"outbound")


@pytest.fixture
def namespace(resources: contextlib.ExitStack) -> NetworkNamespace:
    return resources.enter_context(contextlib.closing(NetworkNamespace()))


@pytest.fixture
def cluster(tmp_path: Path, namespace: NetworkNamespace,
            resources: contextlib.ExitStack) -> Cluster:
    return resources.enter_context(manage_cluster(tmp_path / "cluster", namespace.command_prefix))


def describe_network(namespace: NetworkNamespace) -> str:
    script = "ip address; ip route show table all; sysctl -a -r 'forward|_local|rp_filter'"
    return run_command([*namespace.command_prefix, "sh", "-c", script]).stdout


def check_new_tunnel(namespace: NetworkNamespace, cluster: Cluster) -> None:
    with namespace.call_function(lambda: LoopbackSite(cluster)) as site:
        site.check_round_trip()


def test_two_clusters_survive_crashes_and_leave_nothing(
        tmp_path: Path, namespace: NetworkNamespace, cluster: Cluster) -> None:
    namespace.run_commands("ip address add 192.0.2.1 dev lo",
                           "sysctl net.ipv4.conf.all.rp_filter=1")
    expected_network = describe_network(namespace)
    cluster.run_json("cluster up", **OPTIONS, nodes=6, nodes_per_failure_domain=2)
    with manage_cluster(tmp_path / "other", namespace.command_prefix) as other_cluster:
        other_cluster.run_json("cluster up", **OPTIONS | {
            "gateway_address": "192.0.2.1", "vxlan_address": "192.0.2.1"})
        check_new_tunnel(namespace, other_cluster)
    for names in (["node-1", "node-3", "node-4"], cluster.list_processes()):
        processes = cluster.list_processes()
        for name in names:
            os.kill(processes[name]["pid"], signal.SIGKILL)
        cluster.run_json("cluster up")
        check_new_tunnel(namespace, cluster)
    machines = {Path(process["network_namespace"]) for process in cluster.list_processes().values()
                if process["role"] == "node"}
    assert len({path.readlink() for path in machines}) == 3

    cluster.run_json("cluster down")

    assert describe_network(namespace) == expected_network
    assert not any(map(os.path.exists, machines))


def test_autoscaler_adds_a_machine(cluster: Cluster) -> None:
    cluster.run_json("cluster up", **OPTIONS, nodes=2, min_nodes=3, max_nodes=4)
    wait_until(lambda: cluster.get_node_states().get("node-3") == "active", "node-3 is active")


def test_front_ends_run_on_the_machines_of_nodes(namespace: NetworkNamespace,
                                                 cluster: Cluster) -> None:
    cluster.run_json("cluster up", frontend_placement="nodes", nodes=3, frontends=3, **OPTIONS | {
        "gateway_address": "192.0.2.1", "vxlan_address": "198.51.100.1"})
    processes = cluster.list_processes()
    for field in ("network_namespace", "failure_domain"):
        assert processes["frontend-2"][field] == processes["node-2"][field]
    with namespace.call_function(lambda: LoopbackSite(cluster)) as site:
        for number in (1, 2, 3):
            cluster.run_json(f"tunnel move {site.tunnel_name}", to=f"node-{number}")
            site.check_round_trip()


@pytest.mark.failure_detection
def test_steering_resumes_after_a_stall_although_the_relay_cannot_catch_up(
        namespace: NetworkNamespace, cluster: Cluster) -> None:
    def count_steered_packets() -> float:
        metrics = namespace.call_function(lambda: scrape_metrics(frontend))
        return sum(value for series, value in metrics.items() if "steered_packets" in series)

    cluster.run_json("cluster up", **OPTIONS, frontends=1, node_packet_rate="500M",
                     frontend_packet_rate="500M", node_rate="900gbit", frontend_rate="900gbit")
    frontend = cluster.list_processes()["frontend-1"]
    with contextlib.ExitStack() as stack:
        site = stack.enter_context(namespace.call_function(lambda: LoopbackSite(cluster)))
        # Otherwise the worker could have the front end drop the flood.
        cluster.run_json(f"tunnel update {site.tunnel_name}", committed_rate="50gbit",
                         committed_packet_rate="50M")
        for _ in range(3):
            stack.enter_context(run_flood(
                stack.enter_context(namespace.call_function(open_loopback_socket)),
                site.vxlan_endpoint, site.vtep.encapsulate_packet(OUTBOUND_PACKET), math.inf))
        # On one core, the senders outpace the relay whatever the host's speed.
        for thread_id in [*map(int, os.listdir(f"/proc/{frontend['pid']}/task")),
                          *(child.pid or 0 for child in multiprocessing.active_children())]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, [min(os.sched_getaffinity(0))])
        os.kill(frontend["pid"], signal.SIGSTOP)
        time.sleep(SILENCE_SECONDS)
        os.kill(frontend["pid"], signal.SIGCONT)
        time.sleep(SILENCE_SECONDS)  # The metric then includes what was steered before the stall.
        initial_count = count_steered_packets()
        wait_until(lambda: count_steered_packets() > initial_count, "the kernel steers again")


def test_unusable_options_are_refused(namespace: NetworkNamespace, cluster: Cluster) -> None:
    expected_network = describe_network(namespace)
    assert "--gateway-address" in cluster.run_expecting_error("cluster up", data_path="direct")
    assert "192.0.2.1" in cluster.run_expecting_error(
        "cluster up", **OPTIONS | {"vxlan_address": "192.0.2.1"})
    assert "must not be a local address" in cluster.run_expecting_error(
        "cluster up", **OPTIONS, frontend_placement="nodes")
    unprivileged_cluster = Cluster(cluster.state_directory,
                                   [*namespace.command_prefix, "unshare", "--map-user=1000"])
    assert "requires root" in unprivileged_cluster.run_expecting_error("cluster up", **OPTIONS)
    assert describe_network(namespace) == expected_network


@pytest.mark.failure_detection
def test_link_faults_affect_steered_and_directly_sent_packets(namespace: NetworkNamespace,
                                                              cluster: Cluster) -> None:
    def impair_links(**options: object) -> contextlib.AbstractContextManager[None]:
        return inject_fault(namespace, "impair", state_dir=cluster.state_directory,
                            process="node-1", peer="frontend-1", **options)

    def count_drops(reason: str) -> int:
        return namespace.call_function(lambda: cluster.get_drop_count(reason))

    def probe_tunnel() -> bool:
        packet = build_udp_packet(CLOUD_HOST, OFFICE_HOST, os.urandom(8))
        site.vtep.send_packet(packet)
        site.peer.socket.settimeout(SILENCE_SECONDS)
        try:
            return packet in iter(site.peer.receive_packet, None)
        except TimeoutError:
            return False
        finally:
            site.peer.socket.settimeout(TIMEOUT_SECONDS)

    prepare_link_faults(namespace, cluster)
    cluster.run_json("cluster up", **OPTIONS, frontends=1, failure_timeout="4s")
    with namespace.call_function(lambda: LoopbackSite(cluster)) as site:
        cluster.run_json(f"tunnel move {site.tunnel_name}", to="node-1")
        namespace.run_commands(
            "nft add table ip relay",
            "nft add chain ip relay input { type filter hook input priority 0 ; }",
            "nft add rule ip relay input ip daddr 127.1.0.0/30 drop",
            "nft add rule ip relay input ip saddr 127.1.0.0/30 iif lo drop")
        wait_until(probe_tunnel, "the front end steers to node-1")

        for direction in ("receive", "send"):
            with impair_links(loss="100%", direction=direction):
                assert not probe_tunnel(), direction
            site.check_round_trip()

        with impair_links(reordering="100%", reordering_delay="500ms", direction="receive"):
            send_time = time.monotonic()
            site.vtep.send_packet(OUTBOUND_PACKET)
            assert site.peer.receive_packet() == OUTBOUND_PACKET
            assert time.monotonic() - send_time >= 0.5

        assert count_drops("duplicate_segment") == 0
        with impair_links(duplication="100%", direction="receive"):
            site.check_round_trip()
        site.check_round_trip()
        wait_until(lambda: count_drops("duplicate_segment"), "the node has dropped a copy")


def test_link_fault_affects_a_nodes_datagrams_to_a_frontend(namespace: NetworkNamespace,
                                                            cluster: Cluster) -> None:
    def count_datagrams(name: str) -> int:
        output = run_command([*namespace.command_prefix, "nft", f"list chain links {name}"]).stdout
        return int(output.partition("packets ")[2].split()[0])

    def wait_for_probes() -> None:
        expected_count = count_datagrams("others") + 9
        wait_until(lambda: count_datagrams("others") >= expected_count, "other nodes answer probes")

    prepare_link_faults(namespace, cluster)
    cluster.run_json("cluster up", **OPTIONS, failure_timeout="2s")
    node_address, frontend_address = (
        cluster.read_role_config(role)["address"] for role in ("node", "frontend"))
    namespace.run_commands("nft add table links")
    for name, operator in (("impaired", "=="), ("others", "!=")):
        namespace.run_commands(
            f"nft add chain links {name} {{ type filter hook input priority 0 ; }}",
            f"nft add rule links {name} iif != lo ip saddr {operator} {node_address} "
            f"ip daddr {frontend_address} counter")
    wait_until(lambda: count_datagrams("impaired"), "node-1 answers a probe")

    with inject_fault(namespace, "impair", state_dir=cluster.state_directory, process="node-1",
                      peer="frontend-1,frontend-2", loss="100%", direction="send"):
        wait_for_probes()  # A datagram may have passed the hook already.
        expected_count = count_datagrams("impaired")
        wait_for_probes()
        assert count_datagrams("impaired") == expected_count


def test_transit_must_fit_the_packet_threads_of_the_front_ends(cluster: Cluster) -> None:
    capacities = {f"{role}_{name}": value for role in ("node", "frontend")
                  for name, value in (("rate", "1000gbit"), ("packet_rate", 10**9))}
    cluster.run_json("cluster up", **OPTIONS, **capacities, nodes=3)
    cluster.run_json("tenant create acme", committed_rate="500gbit")
    cluster.run_json("network create acme/prod", vni=100, prefix="10.2.0.0/24", vtep="127.0.0.3",
                     router_mac="02:00:00:00:00:02")

    error = cluster.run_expecting_error("network update acme/prod", transit="on")
    assert "the transit capacity that front-end group 'default' has free" in error

    cluster.run_json("tenant update acme", committed_rate="1mbit")
    assert cluster.run_json("network update acme/prod", transit="on")["transit"]


def test_crash_of_a_node_releases_a_udp_port_before_its_rings(cluster: Cluster) -> None:
    """The kernel releases the file with the highest descriptor first."""
    cluster.run_json("cluster up", **OPTIONS, nodes=1, frontends=1)
    directory = Path(f"/proc/{cluster.list_processes()['node-1']['pid']}")

    highest = max((directory / "fd").iterdir(), key=lambda path: int(path.name))

    udp_sockets = (directory / "net" / "udp").read_text().splitlines()[1:]
    assert highest.stat().st_ino in [int(line.split()[9]) for line in udp_sockets]
