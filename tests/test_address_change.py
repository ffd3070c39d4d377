"""A device's address changes, and the device then only receives."""

import socket

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.scapy_endpoints import build_udp_packet, open_loopback_socket
from harness.store import STORE_MEMBERS, kill_processes
from harness.traffic_history import NAT_KEEPALIVE, NON_ESP_MARKER

BURST_PACKET_COUNT = 20  # More than twice the credit of an unverified address.
MARKER_PAYLOAD_SIZE = 1200  # Larger than any ESP packet of a burst.
CONTROLLERS = ["controller-1", "controller-2", "controller-3"]


def send_from_new_address(site: LoopbackSite, new_socket: socket.socket) -> None:
    new_socket.bind(("127.0.0.77", 0))
    new_socket.settimeout(0.5)
    packet = site.peer.encrypt_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"moved"))
    new_socket.sendto(packet, site.peer.socket.getpeername())
    site.vtep.receive_packet()


def receive_burst(site: LoopbackSite, new_socket: socket.socket) -> int:
    for _ in range(BURST_PACKET_COUNT):
        site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(1000)))
    count = 0
    with pytest.raises(TimeoutError):
        while True:
            datagram = new_socket.recv(2000)
            count += datagram != NAT_KEEPALIVE and not datagram.startswith(NON_ESP_MARKER)
    return count


@pytest.mark.parametrize("names", [STORE_MEMBERS, CONTROLLERS], ids=["store", "controllers"])
def test_unverified_address_stays_limited_through_an_outage(new_cluster: Cluster,
                                                            names: list[str]) -> None:
    def is_marker_delivered() -> bool:
        site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(MARKER_PAYLOAD_SIZE)))
        return len(site.peer.socket.recv(2000)) > MARKER_PAYLOAD_SIZE

    new_cluster.run_json("cluster up", controllers=3)
    with LoopbackSite(new_cluster) as site, socket.socket(type=socket.SOCK_DGRAM) as new_socket:
        send_from_new_address(site, new_socket)
        assert 0 < sum(receive_burst(site, new_socket) for _ in range(7)) < BURST_PACKET_COUNT

        kill_processes(new_cluster, *names)

        assert sum(receive_burst(site, new_socket) for _ in range(7)) == 0
        wait_until(is_marker_delivered, "traffic returns to the verified address")


def test_unverified_address_is_limited_without_controllers(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=3)
    with LoopbackSite(new_cluster) as site, socket.socket(type=socket.SOCK_DGRAM) as new_socket:
        kill_processes(new_cluster, *CONTROLLERS)

        send_from_new_address(site, new_socket)

        assert sum(receive_burst(site, new_socket) for _ in range(7)) < BURST_PACKET_COUNT


def test_new_port_is_not_limited_without_controllers(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", controllers=3)
    with LoopbackSite(new_cluster) as site, open_loopback_socket() as new_socket:
        kill_processes(new_cluster, *CONTROLLERS)
        new_socket.connect(site.peer.socket.getpeername())
        site.peer.esp_socket = new_socket
        site.peer.check_round_trip(site.vtep, payload_size=32)

        packet = build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(1000))
        for _ in range(BURST_PACKET_COUNT):
            site.vtep.send_packet(packet)
            assert site.peer.receive_packet() == packet
