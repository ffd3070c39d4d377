"""Both data paths over IPv4 and IPv6, raw ESP, and changes of routes and neighbors."""

import contextlib
import ctypes
import signal
import socket
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, scrape_metrics
from harness.process import wait_until
from harness.routed_site import WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import build_udp_packet
from harness.timing import OUTAGE_LIMIT_SECONDS, Timing

FRAGMENTED_PAYLOAD_SIZE = 3000
BPF_TCX_INGRESS = 46

for_each_ip_version = pytest.mark.parametrize("ip_version", [4, 6])


def count_ingress_programs(interface: str) -> int:
    program_count = ctypes.c_uint32()
    assert ctypes.CDLL("libbpf.so.1").bpf_prog_query(
        socket.if_nametoindex(interface), BPF_TCX_INGRESS, 0, None, None,
        ctypes.byref(program_count)) == 0
    return program_count.value


def kill_receiving_frontend(site: RoutedSite) -> None:
    series = 'ipsecgw_frontend_received_packets_total{side="peer"}'
    frontends = [process for process in site.cluster.list_processes().values()
                 if process["role"] == "frontend"]
    receiver = site.gateway.call_function(
        lambda: max(frontends, key=lambda process: scrape_metrics(process)[series]))
    site.cluster.signal_process(receiver["name"], signal.SIGKILL)


@pytest.mark.dpdk
@for_each_ip_version
def test_raw_esp_survives_move_and_failures(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, ip_version: int,
        timing: Timing) -> None:
    site = RoutedSite(tmp_path, resources, ip_version, data_path=data_path, raw_esp="on")
    site.remove_tunnel_mtu()
    site.connect_peer(uses_raw_esp=True)
    for payload_size in (0, 1, 500, 1372, FRAGMENTED_PAYLOAD_SIZE):
        site.check_round_trip(payload_size)
    if data_path != "relay":
        with site.block_relay():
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
def test_direct_path_follows_routes_and_neighbors(tmp_path: Path, resources: contextlib.ExitStack,
                                                  ip_version: int, timing: Timing) -> None:
    site = RoutedSite(tmp_path, resources, ip_version, data_path="direct", raw_esp="on")
    router, other_router = (site.make_address(WAN_SUBNET, host) for host in (2, 3))
    site.remove_tunnel_mtu()
    site.connect_peer()
    site.check_round_trip(FRAGMENTED_PAYLOAD_SIZE)

    with site.block_relay():
        site.check_round_trip(1372)

        site.outside.run_commands("sysctl net.ipv4.conf.wan0.arp_notify=1",
                                  "sysctl net.ipv6.conf.wan0.ndisc_notify=1",
                                  "ip link set wan0 address 02:00:00:00:02:02")
        site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))

        site.gateway.run_commands(
            f"ip neighbor replace {router} dev wan0 lladdr 02:00:00:00:02:02",
            f"ip neighbor replace {other_router} dev wan0 lladdr 02:00:00:00:02:03")
        site.outside.run_commands("ip link set wan0 address 02:00:00:00:02:03")
        site.set_device_route(f"via {other_router}")
        next_hop = "169.254.0.1" if ip_version == 4 else "fe80::9"
        for command in (f"neighbor add {next_hop} lladdr 02:69:67:00:00:01",
                        f"route add {site.device_address} via {next_hop} onlink mtu 1280"):
            site.cluster.run_on_node_machines(f"ip {command} dev edge0")
        site.wait_for_delivery(timing.get_timeout(OUTAGE_LIMIT_SECONDS))

    site.outside.run_commands("ip link set wan0 mtu 1280")
    site.check_round_trip(1372)


def test_sibling_steers_and_last_program_leaves_with_it(tmp_path: Path,
                                                        resources: contextlib.ExitStack) -> None:
    def count_programs() -> int:
        return site.gateway.call_function(
            lambda: sum(map(count_ingress_programs, ("wan0", "vtep0"))))

    site = RoutedSite(tmp_path, resources, ip_version=4, queue_count=1, data_path="direct")
    site.connect_peer()
    site.check_round_trip()

    kill_receiving_frontend(site)

    with site.block_relay():
        site.check_round_trip()
    assert count_programs() > 0

    kill_receiving_frontend(site)

    wait_until(lambda: count_programs() == 0, "the programs are detached")
