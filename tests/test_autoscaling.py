"""The local provisioner, and changes of commitments and quotas, through the ipsecgw command."""

import contextlib
import signal
from pathlib import Path

from harness.cluster import Cluster, make_network_options, make_tunnel_options, manage_cluster
from harness.namespace import NetworkNamespace
from harness.process import run_command, wait_until


def list_command_lines(cluster: Cluster) -> list[bytes]:
    """Return the command line of each process that names the cluster's state directory."""
    command_lines = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process exited.
            command_lines.append((path / "cmdline").read_bytes())
    return [line for line in command_lines if bytes(cluster.state_directory) in line]


def count_nodes(cluster: Cluster) -> int:
    return sum(process["role"] == "node" for process in cluster.list_processes().values())


def test_pool_follows_commitments_across_a_scheduler_failure(new_cluster: Cluster) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, max_nodes=6, node_rate="100M", node_packet_rate="1M",
                     scale_in_delay="1s")
    cluster.run_json("tenant create acme", max_committed_rate="240 Mbps")
    cluster.run_json("network create acme/prod", **make_network_options())
    for number in range(3):
        cluster.run_json(f"tunnel create acme/t{number}", **make_tunnel_options(
            remote_prefix=f"10.1.{number}.0/24", committed_packet_rate=100))
        assert "exceeds" in cluster.run_expecting_error(f"tunnel update acme/t{number}",
                                                        committed_packet_rate="2M")
    assert "quota" in cluster.run_expecting_error("tunnel update acme/t0", committed_rate="201M")
    assert "peak_rate" in cluster.run_expecting_error("tunnel update acme/t0", peak_rate="19M")

    for number in range(2):
        cluster.run_json(f"tunnel update acme/t{number}", committed_rate="80M")
    wait_until(lambda: count_nodes(cluster) >= 4, "the pool grows")
    cluster.run_json("cluster down")
    cluster.run_json("cluster up")
    assert count_nodes(cluster) >= 4

    cluster.signal_process(cluster.run_json("cluster show")["scheduler"], signal.SIGKILL)
    cluster.run_json("tunnel update acme/t0", committed_rate="1M")
    wait_until(lambda: count_nodes(cluster) == 3, "the pool shrinks")
    wait_until(lambda: list(cluster.get_node_states().values()) == ["active"] * 3,
               "the stopped node leaves the list")


def test_frontends_on_their_own_machines_follow_commitments(new_cluster: Cluster) -> None:
    def has_frontends(count: int) -> bool:
        frontends = cluster.run_json("frontend list")["frontends"]
        processes = [name for name in cluster.list_processes() if name.startswith("frontend")]
        return [entry["state"] for entry in frontends] == ["active"] * count == [
            "active"] * len(processes) and bool(cluster.run_json("cluster show")["is_ready"])

    cluster = new_cluster
    cluster.run_json("cluster up", nodes=3, max_nodes=3, node_rate="1G", node_packet_rate="1M",
                     controllers=1, frontends=2, max_frontends=4, frontend_rate="100M",
                     scale_in_delay="1s")
    cluster.run_json("tenant create acme")
    cluster.run_json("network create acme/prod", **make_network_options())
    cluster.run_json("tunnel create acme/office", **make_tunnel_options(
        committed_rate="95M", committed_packet_rate=100))
    wait_until(lambda: has_frontends(3), "a front end starts")

    cluster.run_json("tunnel delete acme/office")
    wait_until(lambda: has_frontends(2), "a front end stops, and does not count as lost")


def test_frontends_on_nodes_machines_follow_the_pool(tmp_path: Path) -> None:
    with (contextlib.closing(NetworkNamespace()) as hub,
          manage_cluster(tmp_path, hub.command_prefix) as cluster):
        def has_frontends(count: int) -> bool:
            route = run_command(hub.command_prefix + "ip route show table local 192.0.2.1".split())
            states = [entry["state"] for entry in cluster.run_json("frontend list")["frontends"]]
            return states == ["active"] * count and route.stdout.count("nexthop") == count

        cluster.run_json("cluster up", data_path="direct", frontend_placement="nodes", frontends=2,
                         gateway_address="192.0.2.1", vxlan_address="192.0.2.2", controllers=1,
                         nodes=2, max_nodes=3, node_rate="10M", scale_in_delay="1s")
        cluster.run_json("tenant create acme", committed_rate="9M")
        cluster.run_json("network create acme/prod", **make_network_options(vtep="192.0.2.9"))
        wait_until(lambda: has_frontends(3), "a third front end starts")
        assert [entry["committed"] for entry in cluster.run_json("frontend list")["frontends"]] == [
            {"rate": 4_500_000, "packet_rate": 1125}] * 3

        cluster.run_json("tenant update acme", committed_rate="none")
        wait_until(lambda: has_frontends(2), "the third front end stops, and is not missed")


def test_down_leaves_nothing_while_a_node_starts(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=2, min_nodes=3, max_nodes=4, node_start_delay="1min")
    wait_until(lambda: any(b"start-node" in line for line in list_command_lines(new_cluster)),
               "the provisioner runs")

    new_cluster.run_json("cluster down")

    assert list_command_lines(new_cluster) == []


def test_contradictory_pool_options_are_refused(new_cluster: Cluster) -> None:
    assert "max_nodes" in new_cluster.run_expecting_error(
        "cluster up", nodes=6, max_nodes=5).replace("-", "_")
    assert "requires max_nodes" in new_cluster.run_expecting_error("cluster up", overcommit=2)
    assert "requires max_nodes" in new_cluster.run_expecting_error("cluster up", max_frontends=4)
    assert list_command_lines(new_cluster) == []
