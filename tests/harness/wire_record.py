"""Judges P1 and P2 from every datagram that a LoopbackSite's device and network receive."""

import collections
import contextlib
import os
import select
import socket

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.scapy_endpoints import ScapyPeer, build_udp_packet
from harness.traffic_history import NON_ESP_MARKER

PACKET_COUNT = 10
PAYLOAD_SIZE = 16
ESP_HEADER_SIZE = 8  # The SPI and the sequence number.
SILENCE_SECONDS = 0.2


class WireRecord:
    def __init__(self, cluster: Cluster, site: LoopbackSite) -> None:
        self._cluster = cluster
        self._site = site
        self._sent_packets: list[tuple[socket.socket, bytes]] = []
        self._delivery_counts: dict[bytes, int] = {}  # By payload.
        self._header_counts: collections.Counter[bytes] = collections.Counter()

    def exchange_packets(self) -> bool:
        """Send new packets each way, and return whether some arrive in both directions."""
        peer = self._site.peer
        payloads = [os.urandom(PAYLOAD_SIZE) for _ in range(PACKET_COUNT)]
        outbound_count = self._header_counts.total()
        for payload in payloads:
            self._delivery_counts[payload] = 0
            packet = peer.encrypt_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, payload))
            self._sent_packets.append((peer.socket, packet))
            with contextlib.suppress(ConnectionRefusedError):
                peer.socket.send(packet)
            self._site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, payload))
        self._record_datagrams()
        return (any(self._delivery_counts[payload] for payload in payloads)
                and self._header_counts.total() > outbound_count)

    def require_traffic(self) -> None:
        wait_until(self.exchange_packets, "the tunnel carries packets")

    def reconnect_device(self) -> None:
        site = self._site

        def connect_device() -> ScapyPeer | None:
            self._record_datagrams()
            with contextlib.suppress(OSError, AssertionError):
                return ScapyPeer(site.peer.socket, site.tunnel, site.config)
            return None

        site.peer = wait_until(connect_device, "the device connects", 90)
        self.require_traffic()

    def check_promises_after_move(self) -> None:
        """A move would install a stored SA again."""
        wait_until(lambda: self._cluster.try_command(f"tunnel move {self._site.tunnel_name}"),
                   "the tunnel has moved", 90)
        self.check_promises()

    def check_promises(self) -> None:
        """Replay everything that was sent, and send new packets."""
        for peer_socket, packet in self._sent_packets:
            with contextlib.suppress(ConnectionRefusedError):
                peer_socket.send(packet)
        self.exchange_packets()
        assert max(self._header_counts.values()) == 1, "a sequence number was used twice"
        assert max(self._delivery_counts.values()) == 1, "a packet was delivered twice"

    def _record_datagrams(self) -> None:
        sockets = [self._site.peer.socket, self._site.vtep.socket]
        while sources := select.select(sockets, [], [], SILENCE_SECONDS)[0]:
            with contextlib.suppress(ConnectionRefusedError):
                datagram = sources[0].recv(65535)
                if sources[0] is self._site.vtep.socket:
                    if datagram[-PAYLOAD_SIZE:] in self._delivery_counts:
                        self._delivery_counts[datagram[-PAYLOAD_SIZE:]] += 1
                elif len(datagram) > ESP_HEADER_SIZE and not datagram.startswith(NON_ESP_MARKER):
                    self._header_counts[datagram[:ESP_HEADER_SIZE]] += 1
