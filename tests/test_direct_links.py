"""What xdp_steering needs of the network interfaces."""

import contextlib
from pathlib import Path

import pytest

from harness.cluster import manage_cluster
from harness.namespace import NetworkNamespace
from harness.routed_site import RoutedSite

pytestmark = pytest.mark.interop


def test_xdp_steering_is_refused_while_the_card_removes_vlan_tags(tmp_path: Path) -> None:
    with (contextlib.closing(NetworkNamespace()) as namespace,
          manage_cluster(tmp_path / "cluster", namespace.command_prefix) as cluster):
        namespace.run_commands("ip link add wan0 up type veth", "ip address add 192.0.2.1 dev wan0")

        error = cluster.run_expecting_error("cluster up", controllers=1, nodes=1, frontends=1,
                                            gateway_address="192.0.2.1", vxlan_address="192.0.2.1",
                                            data_path="direct", xdp_steering="on")

        assert "run `ethtool -K wan0 rxvlan off rx-vlan-stag-hw-parse off`" in error


def test_xdp_steering_works_without_xdp_on_the_internal_interface(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        # A veth interface transmits XDP frames only if its peer has GRO or an XDP program.
        site = RoutedSite(tmp_path, resources, ip_version=4, data_path="direct", frontends=1,
                          xdp_steering="on")
        site.connect_peer()

        with site.block_relay():
            site.check_round_trip()
