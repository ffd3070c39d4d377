"""strongSwan with IPv6 outside the tunnel, and both IPv6 and IPv4 inside it."""

import contextlib
import itertools
import os
import signal
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST
from harness.process import wait_until
from harness.routed_site import CLOUD_IPV6_HOST, PROBE_TIMEOUT_SECONDS, RoutedSite
from harness.scapy_endpoints import MAX_DATAGRAM_SIZE, build_udp_packet
from harness.strongswan import run_strongswan

pytestmark = pytest.mark.interop

TUNNEL = "acme/dual"
CLOUD_HOSTS = {"fd00:1::1": CLOUD_IPV6_HOST, "10.3.0.1": CLOUD_HOST}  # By office host.


def wait_for_round_trip(site: RoutedSite, office_host: str, cloud_host: str) -> None:
    def exchange_datagrams() -> bool:
        payload = os.urandom(1000)
        host_socket.sendto(payload, (cloud_host, 40000))
        site.vtep.send_packet(build_udp_packet(cloud_host, office_host, payload))
        with contextlib.suppress(TimeoutError):
            return (any(packet.endswith(payload) for packet in iter(site.vtep.receive_packet, None))
                    and payload in map(host_socket.recv, itertools.repeat(MAX_DATAGRAM_SIZE)))
        return False

    with site.open_socket(office_host, 40001) as host_socket:
        for udp_socket in (host_socket, site.vtep_socket):
            udp_socket.settimeout(PROBE_TIMEOUT_SECONDS)
        wait_until(exchange_datagrams, f"{office_host} and {cloud_host} exchange datagrams")


def test_dual_stack_tunnel_lasts_through_rekeys_a_move_and_a_node_kill(
        tmp_path: Path, data_path: str) -> None:
    def wait_for_traffic() -> None:
        for office_host, cloud_host in CLOUD_HOSTS.items():
            wait_for_round_trip(site, office_host, cloud_host)

    with contextlib.ExitStack() as resources:
        site = RoutedSite(tmp_path, resources, ip_version=6, data_path=data_path)
        site.outside.run_commands(*(f"ip address add {host} dev lo nodad" for host in CLOUD_HOSTS))
        site.create_tunnel(TUNNEL, peer_id=site.device_address, remote_prefix=",".join(CLOUD_HOSTS))
        config = site.cluster.run_text(f"tunnel device-config {TUNNEL}", device="strongswan")
        device = resources.enter_context(run_strongswan(site.outside, config, tmp_path))
        [first_id] = wait_until(lambda: device.list_sa_ids("INSTALLED"), "a child SA exists")
        ike_sa_ids = device.list_sa_ids("ESTABLISHED")
        wait_for_traffic()

        site.cluster.run_json(f"tunnel update {TUNNEL}", child_lifetime="3s")
        device.run_swanctl(f"--rekey --child-id {first_id}")
        for rekey_count, initiator in enumerate(("device", "gateway"), start=1):
            wait_until(lambda: min(device.list_sa_ids("INSTALLED"), default=0)
                       >= first_id + rekey_count, f"the {initiator} has rekeyed")
            wait_for_traffic()

        node = site.cluster.run_json(f"tunnel move {TUNNEL}")["node"]
        wait_for_traffic()
        site.cluster.signal_process(node, signal.SIGKILL)
        wait_for_traffic()
        assert device.list_sa_ids("ESTABLISHED") == ike_sa_ids
