"""Admission stays within the speed that the kernel reports for a network interface."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
import yaml

from harness.cluster import (IPSECGW, Cluster, Resource, make_network_options, make_tunnel_options,
                             manage_cluster)
from harness.namespace import NetworkNamespace
from harness.process import run_in_background, wait_until

SPEED_MBITS = 10  # Far below what any CPU forwards.
COMMITTABLE_MBITS = 0.82 * SPEED_MBITS
FIRST_NODE_ADDRESS = "127.19.0.1"


def add_slow_interface(namespace: NetworkNamespace, address: str) -> None:
    namespace.run_commands(
        "ip tuntap add slow mode tap", f"ethtool -s slow speed {SPEED_MBITS} duplex full",
        "ip link set slow up", f"ip address add {address}/32 dev slow")


@contextlib.contextmanager
def manage_slow_cluster(state_directory: Path, address: str) -> Iterator[Cluster]:
    """Yield a cluster in a namespace where address is on an interface of SPEED_MBITS."""
    with contextlib.closing(NetworkNamespace()) as namespace:
        add_slow_interface(namespace, address)
        with manage_cluster(state_directory, namespace.command_prefix) as cluster:
            cluster.first_start_options.clear()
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

        # Each packet's headers would lower the limit.
        error = cluster.run_expecting_error("tunnel create acme/office",
                                            **make_tunnel_options(committed_packet_rate=1))

        limit = re.search(r"front-end group .* at most ([\d.]+) Mbit/s", error)
        assert limit, error
        assert float(limit[1]) == pytest.approx(COMMITTABLE_MBITS / 2, rel=0.01)
        cluster.run_json("tunnel create acme/office", **make_tunnel_options(committed_rate="2mbit"))


def test_vrrp_backup_stays_within_the_link_of_its_virtual_addresses(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
        add_slow_interface(namespace, "192.0.2.2")
        namespace.run_commands("ip route add 192.0.2.0/24 dev slow")
        cluster = resources.enter_context(
            manage_cluster(tmp_path / "cluster", namespace.command_prefix))
        cluster.first_start_options.clear()
        cluster.run_json("cluster up", controllers=1, frontends=1, nodes=1)
        path = cluster.state_directory / "config" / "backup.yaml"
        path.write_text(yaml.safe_dump(cluster.make_extra_frontend_config() | {
            "name": "backup", "group": "other", "virtual_addresses": True,
            "peer_interfaces": "slow", "tenant_interfaces": "slow",
            "metrics_endpoint": "127.0.0.1:7499", "ike_endpoint": "192.0.2.1:500",
            "nat_t_endpoint": "192.0.2.1:4500", "vxlan_endpoint": "192.0.2.1:4789"}))

        resources.enter_context(run_in_background(
            [*namespace.command_prefix, IPSECGW, "serve", "frontend", "--config", path],
            tmp_path / "backup.log"))

        backup: Resource = wait_until(
            lambda: next((frontend for frontend in cluster.run_json("frontend list")["frontends"]
                          if frontend["name"] == "backup"), None), "the backup has joined")
        assert backup["capacity"]["rate"] == pytest.approx(COMMITTABLE_MBITS * 1e6 / 2, rel=1e-3)


@pytest.mark.parametrize("shaped_interface", ["port0", "upper0"])
def test_direct_node_stays_within_its_outside_links(tmp_path: Path, shaped_interface: str) -> None:
    with (contextlib.closing(NetworkNamespace()) as namespace,
          manage_cluster(tmp_path / "cluster", namespace.command_prefix) as cluster):
        namespace.run_commands(
            "ip link add port0 up type veth peer name switch0", "ip link set switch0 up",
            f"ip address add {FIRST_NODE_ADDRESS}/32 dev lo",
            *(f"ip link add upper{index} link port0 up type macvlan" for index in range(2)),
            f"tc qdisc add dev {shaped_interface} root "
            f"tbf rate {SPEED_MBITS}mbit burst 10kb latency 50ms")
        cluster.first_start_options.clear()
        cluster.run_json("cluster up", controllers=1, frontends=1, nodes=1, failure_timeout="2s")
        path = cluster.state_directory / "config" / "direct.yaml"
        path.write_text(yaml.safe_dump(cluster.read_role_config("node") | {
            "name": "direct", "data_path": "direct", "metrics_endpoint": "127.0.0.1:7499",
            "peer_interfaces": "upper0", "tenant_interfaces": "upper1"}))

        with run_in_background([*namespace.command_prefix, IPSECGW, "serve", "node", "--config",
                                path], tmp_path / "direct.log"):
            node: Resource = wait_until(
                lambda: next((node for node in cluster.run_json("node list")["nodes"]
                              if node["name"] == "direct"), None), "the direct node has joined")

        side_count = 2 if shaped_interface == "port0" else 1
        assert node["capacity"]["rate"] == pytest.approx(COMMITTABLE_MBITS * 1e6 / side_count,
                                                         rel=1e-3)


@pytest.mark.parametrize("shaped_interface", [
    "slow",
    pytest.param("other", marks=pytest.mark.xfail(
        reason="admission knows only the limits that the kernel reports for the interface",
        raises=AssertionError, strict=True))])
def test_capacity_stays_within_a_link_that_is_slower_than_it_reports(
        tmp_path: Path, shaped_interface: str) -> None:
    with contextlib.closing(NetworkNamespace()) as namespace:
        namespace.run_commands(
            "ip link add slow type veth peer name other", "ip link set slow up",
            f"tc qdisc add dev {shaped_interface} root "
            f"tbf rate {SPEED_MBITS}mbit burst 10kb latency 50ms",
            f"ip address add {FIRST_NODE_ADDRESS}/32 dev slow")
        with manage_cluster(tmp_path / "cluster", namespace.command_prefix) as cluster:
            cluster.first_start_options.clear()
            cluster.run_json("cluster up", controllers=1, frontends=1)

            assert cluster.run_json("node show node-1")["capacity"]["rate"] <= SPEED_MBITS * 1e6
