"""One tenant tries to fill a queue that a front end shares between all tenants."""

import contextlib
import ctypes
import json
import math
import os
import socket
from pathlib import Path

import pytest

from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, OFFICE_PREFIX, Cluster,
                             make_network_options, make_tunnel_options, scrape_metrics)
from harness.faults import inject_fault
from harness.flood import run_flood
from harness.ike_initiator import InitiatorConfig
from harness.namespace import NetworkNamespace
from harness.namespace_site import VTEP_ADDRESS, VXLAN_ADDRESS, NamespaceSite
from harness.process import TIMEOUT_SECONDS, run_command, run_in_background, wait_until
from harness.routed_site import VTEP_SUBNET, WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import ScapyPeer, ScapyVtep, build_udp_packet
from harness.strongswan import StrongSwan, run_strongswan

VXLAN_PORT, NAT_T_PORT = 4789, 4500
SO_RCVBUFFORCE = 33
FLOOD_PACKET = build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(1172))
NOISY_TUNNEL_OPTIONS = {"peer_id": "noisy.example", "committed_rate": "1mbit"}


def add_noisy_tenant(site: RoutedSite, vtep_address: str,
                     uses_raw_esp: bool = False) -> tuple[ScapyPeer, ScapyVtep]:
    site.cluster.run_json("tenant create noisy")
    network = site.cluster.run_json("network create noisy/prod",
                                    **make_network_options(vni=200, vtep=vtep_address))
    tunnel = site.create_tunnel("noisy/office", **NOISY_TUNNEL_OPTIONS)
    peer = site.open_peer(tunnel, site.add_device_address(host=3), uses_raw_esp)
    return peer, ScapyVtep(site.vtep_socket, network)


def read_frontend_series(namespace: NetworkNamespace, cluster: Cluster, series: str) -> list[float]:
    frontends = [process for process in cluster.list_processes().values()
                 if process["role"] == "frontend"]
    return namespace.call_function(
        lambda: [scrape_metrics(process)[series] for process in frontends])


@pytest.mark.parametrize("ip_version, dead_host", [
    (4, "vtep"), (6, "peer"), (4, "raw_peer"), (6, "raw_peer")])
def test_unreachable_neighbor_does_not_block_other_tenants(
        tmp_path: Path, resources: contextlib.ExitStack, ip_version: int, dead_host: str) -> None:
    uses_raw_esp = dead_host == "raw_peer"
    site = RoutedSite(tmp_path, resources, ip_version, frontends=1, raw_esp="on")
    site.connect_peer(uses_raw_esp)
    vtep_address = site.make_address(VTEP_SUBNET, 9 if dead_host == "vtep" else 2)
    peer, vtep = add_noisy_tenant(site, vtep_address, uses_raw_esp)
    # One neighbor then holds what hundreds would, and for the whole test.
    for interface in ("wan0", "vtep0"):
        prefix = f"net.ipv{ip_version}.neigh.{interface}"
        site.gateway.run_commands(
            f"sysctl {prefix}.unres_qlen_bytes={2**28} {prefix}.mcast_solicit=1000")
    site.gateway.run_commands(
        f"ip route replace {peer.socket.getsockname()[0]} via {site.make_address(WAN_SUBNET, 9)}")

    payload = bytes(15_000)
    send_buffer_size = 2**26 if uses_raw_esp else 2**25
    for index in range(send_buffer_size // len(payload)):
        if dead_host == "vtep":
            peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, payload))
        else:
            vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, payload))
        if index % 20 == 0:
            site.check_round_trip()

    sockets = run_command([*site.gateway.command_prefix, "ss", "-Hanuw"]).stdout
    assert max(int(line.split()[3]) for line in sockets.splitlines()) >= 2**25, sockets
    site.check_round_trip(len(payload))  # A small packet can still fit a full raw socket.


@pytest.mark.acceptance
@pytest.mark.parametrize("ip_version", [4, 6])
@pytest.mark.parametrize("side", ["tenant", "peer"])
def test_kernel_drops_flood_and_spares_other_tenant(
        tmp_path: Path, resources: contextlib.ExitStack, ip_version: int, side: str) -> None:
    site = RoutedSite(tmp_path, resources, ip_version, queue_count=8, frontends=1,
                      data_path="direct")
    site.connect_peer()
    peer, vtep = add_noisy_tenant(site, site.make_address(VTEP_SUBNET, 2))
    if side == "tenant":
        source, datagram = site.make_address(VTEP_SUBNET, 2), vtep.encapsulate_packet(FLOOD_PACKET)
        destination = (site.make_address(VTEP_SUBNET, 1), VXLAN_PORT)
    else:  # Forgeries with the other tenant's SPI.
        source = peer.socket.getsockname()[0]
        datagram = site.peer.encrypt_packet(FLOOD_PACKET)[:-4]
        destination = (site.make_address(WAN_SUBNET, 1), NAT_T_PORT)
    with site.block_relay():
        site.check_round_trip()

    with contextlib.ExitStack() as floods:
        for _ in range(10):
            floods.enter_context(
                run_flood(site.open_socket(source, 0), destination, datagram, math.inf))
        for _ in range(500):
            site.check_round_trip()
    series = 'ipsecgw_dropped_packets_total{reason="worker_rate_limit"}'
    assert read_frontend_series(site.gateway, site.cluster, series)[0] > 100_000


def enlarge_receive_buffers(device: StrongSwan) -> None:
    """User-space ESP reads from a socket of 90 packets, which one window of TCP overflows."""
    libc = ctypes.CDLL(None)
    process = os.pidfd_open(device.pid)
    for path in Path(f"/proc/{device.pid}/fd").iterdir():
        if path.is_socket():
            with socket.socket(fileno=libc.pidfd_getfd(process, int(path.name), 0)) as copy:
                copy.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**22)
    os.close(process)


def measure_goodput(site: NamespaceSite) -> float:
    """Return the bits per second from the tenant network to the office, after the slow start."""
    log_path = site.directory / "iperf3-server.log"
    client = (f"iperf3 --client {CLOUD_HOST} --bind {OFFICE_HOST} --reverse --omit 2 --time 10 "
              "--json --congestion cubic")
    with run_in_background([*site.cloud.command_prefix, "iperf3", "--server", "--forceflush"],
                           log_path):
        wait_until(lambda: "listening" in log_path.read_text(), "iperf3 listens")
        report = json.loads(run_command(site.office.command_prefix + client.split()).stdout)
    return float(report["end"]["sum_received"]["bits_per_second"])


@pytest.mark.acceptance
def test_tcp_keeps_committed_rate_beside_flood(tmp_path: Path,
                                               resources: contextlib.ExitStack) -> None:
    committed_rate, flood_rate, flood_port_count = 100_000_000, 350_000, 8
    site = NamespaceSite(tmp_path, resources, "direct")
    site.stop_captures()
    cluster = site.cluster
    cluster.run_json("tunnel create acme/office", **make_tunnel_options(
        committed_rate=committed_rate, committed_packet_rate=10_000))
    cluster.run_json("tenant create noisy")
    network = cluster.run_json("network create noisy/prod",
                               **make_network_options(vni=200, vtep=VTEP_ADDRESS))
    psk_path = tmp_path / "noisy.psk"
    psk_path.write_text("the key of the noisy tenant")
    tunnel = cluster.run_json("tunnel create noisy/office",
                              **make_tunnel_options(psk_file=psk_path, **NOISY_TUNNEL_OPTIONS))
    site.office.run_commands("ip address add 192.0.2.3/24 dev wan0")
    peer_socket = resources.enter_context(site.office.open_udp_socket())
    peer_socket.bind(("192.0.2.3", 0))
    peer_socket.settimeout(TIMEOUT_SECONDS)
    peer = ScapyPeer(peer_socket, tunnel, InitiatorConfig(
        tunnel["peer_id"], tunnel["gateway_id"], psk_path.read_text(), OFFICE_PREFIX, CLOUD_PREFIX))

    resources.enter_context(inject_fault(site.office, "delay", interface="wan0", delay="30ms"))
    config = cluster.run_text("tunnel device-config acme/office", device="strongswan")
    device = resources.enter_context(run_strongswan(site.office, config, tmp_path))
    wait_until(lambda: "INSTALLED" in device.run_swanctl("--list-sas"), "the tunnel is up")
    ping = run_command([*site.office.command_prefix, "ping", "-c1", "-I", OFFICE_HOST, CLOUD_HOST])
    assert float(ping.stdout.split("/")[-2]) >= 30, ping.stdout
    enlarge_receive_buffers(device)

    # Several ports reach both front ends.
    senders = [resources.enter_context(site.cloud.open_udp_socket())
               for _ in range(flood_port_count)]
    datagram = ScapyVtep(senders[0], network).encapsulate_packet(FLOOD_PACKET)
    rate_readers = [resources.enter_context(run_flood(sender, (VXLAN_ADDRESS, VXLAN_PORT), datagram,
                                                      flood_rate / flood_port_count))
                    for sender in senders]
    goodput = measure_goodput(site)
    sent_rate = sum(read_rate() for read_rate in rate_readers)
    print(f"goodput_mbps={goodput / 1e6:.1f} flood_kpps={sent_rate / 1e3:.0f}")
    assert sent_rate >= 0.99 * flood_rate
    assert peer.receive_packet() == FLOOD_PACKET
    assert goodput >= 0.9 * committed_rate
