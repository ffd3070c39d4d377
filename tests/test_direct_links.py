"""Links that carry a direct cluster's probes, but not all of its tenants' packets."""

import contextlib
import json
from pathlib import Path

import pytest

from harness.process import run_command
from harness.routed_site import RoutedSite

pytestmark = [pytest.mark.interop, pytest.mark.failure_detection]

FAILOVER_TIMEOUT_SECONDS = 10


def test_xdp_steering_works_without_xdp_on_the_internal_interface(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        # A veth interface transmits XDP frames only if its peer has GRO or an XDP program.
        site = RoutedSite(tmp_path, resources, ip_version=4, data_path="direct", frontends=1,
                          xdp_steering="on")
        site.connect_peer()

        with site.block_relay():
            site.check_round_trip()


@pytest.mark.xfail(reason="a node does not probe its path beyond the next hop",
                   raises=AssertionError, strict=False)
def test_tunnel_leaves_a_node_whose_router_filters_its_source_address(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = RoutedSite(tmp_path, resources, ip_version=4, data_path="direct")
        site.connect_peer()
        site.check_round_trip()
        tunnel = site.cluster.run_json("tunnel show acme/office")
        namespace = site.cluster.list_processes()[tunnel["node"]]["network_namespace"]
        links = json.loads(
            run_command(["nsenter", f"--net={namespace}", "ip", "-json", "link"]).stdout)
        peer_indexes = ", ".join(str(link["link_index"]) for link in links if "link_index" in link)

        site.gateway.run_commands(
            "nft add table ip router",
            "nft add chain ip router forward { type filter hook forward priority 0 ; }",
            f"nft add rule ip router forward iif {{ {peer_indexes} }} "
            f"ip saddr {tunnel['gateway_address']} drop")

        site.wait_for_delivery(FAILOVER_TIMEOUT_SECONDS)
