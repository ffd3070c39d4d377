"""Admission stays within the speed that the kernel reports for a network interface."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster, make_network_options, make_tunnel_options, manage_cluster
from harness.namespace import NetworkNamespace

SPEED_MBITS = 10  # Far below what any CPU forwards.
COMMITTABLE_MBITS = 0.82 * SPEED_MBITS
FIRST_NODE_ADDRESS = "127.19.0.1"


@contextlib.contextmanager
def manage_slow_cluster(state_directory: Path, address: str) -> Iterator[Cluster]:
    """Yield a cluster in a namespace where address is on an interface of SPEED_MBITS."""
    with contextlib.closing(NetworkNamespace()) as namespace:
        namespace.run_commands(
            "ip tuntap add slow mode tap", f"ethtool -s slow speed {SPEED_MBITS} duplex full",
            "ip link set slow up", f"ip address add {address}/32 dev slow")
        with manage_cluster(state_directory, namespace.command_prefix) as cluster:
            yield cluster


def test_workers_share_the_internal_interface(tmp_path: Path) -> None:
    with manage_slow_cluster(tmp_path / "cluster", FIRST_NODE_ADDRESS) as cluster:
        cluster.run_json("cluster up", workers=2)

        rates = {node["name"]: node["capacity"]["rate"]
                 for node in cluster.run_json("node list")["nodes"]}

        # A node receives and sends both directions of a tunnel.
        assert rates["node-1"] == pytest.approx(COMMITTABLE_MBITS * 1e6 / 2, rel=1e-3)
        assert rates["node-2"] > SPEED_MBITS * 1e6


def test_frontends_of_one_machine_share_the_outside_interface(tmp_path: Path) -> None:
    with manage_slow_cluster(tmp_path / "cluster", "192.0.2.1") as cluster:
        cluster.run_json("cluster up", frontends=2, gateway_address="192.0.2.1")
        cluster.run_json("tenant create acme")
        cluster.run_json("network create acme/prod", **make_network_options())

        error = cluster.run_expecting_error("tunnel create acme/office", **make_tunnel_options())

        limit = re.search(r"front-end group .* at most ([\d.]+) Mbit/s", error)
        assert limit, error
        assert float(limit[1]) == pytest.approx(COMMITTABLE_MBITS / 2, rel=0.01)
        cluster.run_json("tunnel create acme/office", **make_tunnel_options(committed_rate="2mbit"))
