"""Both edge back ends over IPv4 and IPv6, raw ESP, and AF_XDP's routes and neighbors."""

import contextlib
import ctypes
import json
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster, scrape_metrics
from harness.process import run_command, wait_until
from harness.routed_site import VTEP_SUBNET, WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import build_udp_packet
from harness.timing import OUTAGE_LIMIT_SECONDS, Timing

FRAGMENTED_PAYLOAD_SIZE = 3000

for_each_ip_version = pytest.mark.parametrize("ip_version", [4, 6])


@pytest.fixture
def resources() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as stack:
        yield stack


def kill_receiving_frontend(site: RoutedSite) -> None:
    series = 'ipsecgw_frontend_received_packets_total{side="peer"}'
    frontends = [process for process in site.cluster.list_processes().values()
                 if process["role"] == "frontend"]
    receiver = site.gateway.call_function(
        lambda: max(frontends, key=lambda process: scrape_metrics(process)[series]))
    site.cluster.signal_process(receiver["name"], signal.SIGKILL)


@for_each_ip_version
@pytest.mark.parametrize("edge", ["sockets", "xdp"])
def test_raw_esp_survives_move_and_failures(tmp_path: Path, resources: contextlib.ExitStack,
                                            edge: str, ip_version: int, timing: Timing) -> None:
    site = RoutedSite(tmp_path, resources, ip_version, edge=edge, raw_esp="on")
    site.connect_peer(uses_raw_esp=True)
    for payload_size in (0, 1, 500, 1372, FRAGMENTED_PAYLOAD_SIZE):
        site.check_round_trip(payload_size)
    if edge == "xdp":
        with site.block_kernel_path():
            site.check_round_trip()
    assert site.gateway.call_function(lambda: site.cluster.get_drop_count("replayed")) == 0, (
        "both front ends received a packet")

    node = site.cluster.run_json("tunnel move acme/office")["node"]
    site.check_round_trip()
    site.cluster.signal_process(node, signal.SIGKILL)
    site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))
    kill_receiving_frontend(site)
    site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))


def test_udp_copy_of_raw_esp_does_not_redirect_tunnel(tmp_path: Path,
                                                      resources: contextlib.ExitStack) -> None:
    site = RoutedSite(tmp_path, resources, ip_version=4, raw_esp="on")
    site.connect_peer(uses_raw_esp=True)
    request = build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"request")
    response = build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"response")

    site.peer.socket.sendto(site.peer.encrypt_packet(request),
                            (site.make_address(WAN_SUBNET, 1), 4500))
    assert site.vtep.receive_packet() == request

    site.vtep.send_packet(response)
    assert site.peer.receive_packet() == response


@for_each_ip_version
def test_xdp_follows_routes_and_neighbors(tmp_path: Path, resources: contextlib.ExitStack,
                                          ip_version: int, timing: Timing) -> None:
    site = RoutedSite(tmp_path, resources, ip_version, edge="xdp", raw_esp="on")
    router, other_router = (site.make_address(WAN_SUBNET, host) for host in (2, 3))
    site.connect_peer()
    site.check_round_trip(FRAGMENTED_PAYLOAD_SIZE)

    with site.block_kernel_path():
        site.check_round_trip(1372)

        site.outside.run_commands("sysctl net.ipv4.conf.wan0.arp_notify=1",
                                  "sysctl net.ipv6.conf.wan0.ndisc_notify=1",
                                  "ip link set wan0 address 02:00:00:00:02:02")
        site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))

        site.gateway.run_commands(
            f"ip neighbor replace {router} dev wan0 lladdr 02:00:00:00:02:02",
            f"ip neighbor replace {other_router} dev wan0 lladdr 02:00:00:00:02:03")
        site.outside.run_commands("ip link set wan0 address 02:00:00:00:02:03")
        site.set_device_route(f"via {other_router} mtu 1280")
        site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))

    site.outside.run_commands("ip link set wan0 mtu 1280")
    site.check_round_trip(1372)


def test_only_queue_passes_to_sibling_and_program_leaves_with_it(
        tmp_path: Path, resources: contextlib.ExitStack) -> None:
    site = RoutedSite(tmp_path, resources, ip_version=4, queue_count=1, edge="xdp-generic")
    command = [*site.gateway.command_prefix, "ip", "link"]
    site.connect_peer()
    site.check_round_trip()

    kill_receiving_frontend(site)
    with site.block_kernel_path():
        assert "xdpgeneric" in run_command(command).stdout

    kill_receiving_frontend(site)
    wait_until(lambda: "xdp" not in run_command(command).stdout, "the program is detached")


def test_frames_from_a_member_interface_take_the_sockets(tmp_path: Path,
                                                         resources: contextlib.ExitStack) -> None:
    """As a bond does, run an interface's XDP program on another with the same MAC address."""
    site = RoutedSite(tmp_path, resources, ip_version=4, edge="xdp")
    site.connect_peer()
    with site.block_kernel_path():
        site.check_round_trip()

    command = [*site.gateway.command_prefix, "ip", "-json", "link", "show", "vtep0"]
    master = json.loads(run_command(command).stdout)[0]
    site.gateway.add_veth_pair("member0", site.outside, "member0")
    site.gateway.run_commands(f"ip link set member0 address {master['address']} up",
                              "sysctl net.ipv4.conf.all.rp_filter=0",
                              "sysctl net.ipv4.conf.member0.rp_filter=0")
    site.outside.run_commands("ip link set member0 up",
                              f"ip route add {site.make_address(VTEP_SUBNET, 1)} dev member0")
    libbpf = ctypes.CDLL("libbpf.so.1")
    program = libbpf.bpf_prog_get_fd_by_id(master["xdp"]["prog"]["id"])
    resources.callback(os.close, program)
    assert site.gateway.call_function(
        lambda: int(libbpf.bpf_xdp_attach(socket.if_nametoindex("member0"), program, 0, None))) == 0
    site.check_round_trip()


def test_xdp_is_refused_without_edge_addresses(new_cluster: Cluster) -> None:
    assert "--gateway-address" in new_cluster.run_expecting_error("cluster up", edge="xdp")
