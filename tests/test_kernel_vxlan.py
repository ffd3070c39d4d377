"""A kernel VXLAN device works with its default offloads and without a static neighbor."""

import contextlib
import json
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, OFFICE_PREFIX, make_tunnel_options
from harness.namespace_site import NamespaceSite
from harness.process import run_command, run_in_background, wait_until
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.interop

TRANSFER_SIZE = 4 << 20
DEFAULT_VXLAN_MTU = 1450


def count_datagrams_from_tenants(site: NamespaceSite) -> int:
    output = run_command(site.cloud.command_prefix + "ip -json -stats link show vtep0".split())
    return int(json.loads(output.stdout)[0]["stats64"]["tx"]["packets"])


def test_tcp_aggregates_reach_the_office_after_arp(tmp_path: Path, data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = NamespaceSite(tmp_path, resources, data_path)
        site.cloud.run_commands(f"ip link set vxlan0 mtu {DEFAULT_VXLAN_MTU}",
                                f"ip route replace {OFFICE_PREFIX} dev vxlan0")
        site.cluster.run_json("tunnel create acme/office", **make_tunnel_options())
        config = site.cluster.run_text("tunnel device-config acme/office", device="strongswan")
        device = resources.enter_context(run_strongswan(site.office, config, tmp_path))
        server_log = tmp_path / "iperf3.log"
        resources.enter_context(run_in_background(
            site.cloud.command_prefix + ["iperf3", "--server", "--forceflush"], server_log))
        wait_until(lambda: "listening" in server_log.read_text(), "iperf3 listens")
        wait_until(lambda: "INSTALLED" in device.run_swanctl("--list-sas"), "a child SA exists")

        client_command = (f"iperf3 --client {CLOUD_HOST} --bind {OFFICE_HOST} --reverse --json "
                          f"--bytes {TRANSFER_SIZE} --window 256K")
        output = run_command(site.office.command_prefix + client_command.split()).stdout

        assert json.loads(output)["end"]["sum_received"]["bytes"] >= TRANSFER_SIZE
        assert count_datagrams_from_tenants(site) < TRANSFER_SIZE / DEFAULT_VXLAN_MTU, (
            "the kernel sent no aggregates, so segmentation was not tested")
        site.check_data_path()
