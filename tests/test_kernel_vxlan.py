"""A kernel VXLAN device works with its default offloads and without a static neighbor."""

import contextlib
import json
import socket
from pathlib import Path

import pytest

from harness.cluster import (CLOUD_HOST, OFFICE_HOST, OFFICE_PREFIX, make_network_options,
                             make_tunnel_options)
from harness.namespace_site import NamespaceSite
from harness.process import run_command, run_in_background, wait_until
from harness.routed_site import VTEP_SUBNET, RoutedSite
from harness.scapy_endpoints import ScapyVtep, build_udp_packet
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.interop

TRANSFER_SIZE = 4 << 20
DEFAULT_VXLAN_MTU = 1450
UDP_SEGMENT, SEGMENT_SIZE = 103, 500
INNER_HEADERS_SIZE = 50  # VXLAN, Ethernet, IPv4 and UDP.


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


def test_payload_of_a_udp_aggregate_is_not_read_as_vxlan(tmp_path: Path, data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = RoutedSite(tmp_path, resources, ip_version=4, data_path=data_path)
        site.connect_peer()
        site.check_round_trip()
        site.vtep_socket.close()  # The kernel's device needs its port.
        vtep_address = site.make_address(VTEP_SUBNET, 2)
        vtep = ScapyVtep(site.open_socket(vtep_address, 0),
                         site.cluster.run_json("network show acme/prod"))
        site.cluster.run_json("tenant create other")
        network = site.cluster.run_json("network create other/prod",
                                        **make_network_options(vni=200, vtep=vtep_address))
        site.outside.run_commands(
            f"ip link add vxlan0 type vxlan id {network['vni']} local {vtep_address} "
            f"remote {network['vxlan_address']} dstport 4789")
        site.outside.configure_interface("vxlan0", CLOUD_HOST)
        site.outside.run_commands(
            f"ip route add {OFFICE_PREFIX} dev vxlan0",
            f"ip neighbor add {OFFICE_HOST} lladdr {network['gateway_mac']} dev vxlan0")
        other_host = site.open_socket(CLOUD_HOST, 0)
        other_host.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_SIZE)
        # It starts where a receiver that splits the outer datagram expects the second one.
        embedded_datagram = vtep.encapsulate_packet(
            build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"of the other tenant"))
        payload = bytes(SEGMENT_SIZE - INNER_HEADERS_SIZE) + embedded_datagram

        other_host.sendto(payload, (OFFICE_HOST, 9))

        for index in range(10):
            packet = build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes([index]))
            vtep.send_packet(packet)
            assert site.peer.receive_packet() == packet
