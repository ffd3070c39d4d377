"""A device that records its wire, replays its own old datagrams, and reconnects when asked to."""

import collections
import contextlib
import os
import select
import socket
import threading
import time
from typing import Any

from audit.peer import Peer
from audit.record import TunnelRecord
from audit.traffic import build_packet, build_vxlan_header
from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, OFFICE_PREFIX, PEER_ID, Cluster,
                             make_network_options, make_tunnel_options)
from harness.ike_initiator import InitiatorConfig, PayloadType
from harness.scapy_endpoints import open_loopback_socket
from harness.traffic_history import IKE_RESPONSE_FLAG, NON_ESP_MARKER, Exchange

PACKET_INTERVAL_SECONDS = 0.02
REPLAY_INTERVAL_SECONDS = 0.25
RECONNECT_DELAY_SECONDS = 3
TOKEN_SIZE = 16


class RecordingSocket(socket.socket):
    def __init__(self) -> None:
        super().__init__(socket.AF_INET, socket.SOCK_DGRAM)
        self.sent_ike: dict[bytes, None] = {}  # In order, without retransmissions.
        self.sent_esp: list[bytes] = []

    def send(self, data: Any, flags: int = 0) -> int:
        if data.startswith(NON_ESP_MARKER):
            self.sent_ike[data] = None
        else:
            self.sent_esp.append(data)
        return super().send(data, flags)

    def replay_datagrams(self) -> None:
        """Send the first and last ESP packets, and the IKE messages that can create an SA."""
        messages = [data for data in self.sent_ike if data[4 + 18] != Exchange.INFORMATIONAL]
        esp_packets = self.sent_esp[::max(1, len(self.sent_esp) // 20)] + self.sent_esp[-10:]
        for data in messages[-4:] + esp_packets:
            super().send(data)


class ReplayingDevice:
    """Creates a tenant with one tunnel, and sends both ways on a thread. A context manager."""

    def __init__(self, cluster: Cluster, vni: int, **tunnel_options: object) -> None:
        self.tunnel_name = f"tenant-{vni}/office"
        self.may_reconnect = True
        self.must_reconnect = False
        # While holds_rekeys is true, the gateway's rekey requests only set has_held_rekey.
        self.holds_rekeys = False
        self.has_held_rekey = False
        self._vtep_socket = open_loopback_socket()
        psk_path = cluster.state_directory.with_name(f"{vni}.psk")
        psk_path.write_text(os.urandom(16).hex())
        cluster.run_json(f"tenant create tenant-{vni}")
        self._network = cluster.run_json(
            f"network create tenant-{vni}/prod", **make_network_options(
                vni=vni, prefix=CLOUD_PREFIX, vtep="%s:%d" % self._vtep_socket.getsockname()))
        self._tunnel = cluster.run_json(f"tunnel create {self.tunnel_name}", **make_tunnel_options(
            remote_prefix=OFFICE_PREFIX, psk_file=psk_path, committed_rate="1mbit",
            **tunnel_options))
        self._config = InitiatorConfig(PEER_ID, self._tunnel["gateway_id"], psk_path.read_text(),
                                       OFFICE_PREFIX, CLOUD_PREFIX)
        self._record = TunnelRecord(self.tunnel_name, vni, 0, False, 0)
        self._sockets: list[RecordingSocket] = []
        self._peer: Peer | None = None
        self._latest_request_ids: dict[bytes, int] = {}
        self._last_ike_time = 0.0
        self._ike_messages: set[bytes] = set()
        self._esp_packets: list[bytes] = []  # Those that are authentic.
        self._delivered_tokens: list[bytes] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._run_traffic)

    def __enter__(self) -> "ReplayingDevice":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._thread.join()
        for udp_socket in (self._vtep_socket, *self._sockets):
            udp_socket.close()

    def count_packets(self) -> tuple[int, int]:
        """Return how many have arrived at the network and at the device."""
        assert self._thread.is_alive(), "the device's thread has failed"
        return len(self._delivered_tokens), len(self._esp_packets)

    def count_child_sas(self) -> int:
        return len(self._record.sas)

    def list_violations(self) -> list[str]:
        esp_packets = list(self._esp_packets)
        uses = {
            "ESP sequence number": [packet[:8] for packet in esp_packets],
            "ESP IV": [packet[:4] + packet[8:16] for packet in esp_packets],
            "IKE IV": [message[:16] + message[32:40] for message in list(self._ike_messages)],
            "delivered packet": list(self._delivered_tokens),
        }
        return [f"{self.tunnel_name}: {kind} {value.hex()} occurs {count} times"
                for kind, values in uses.items()
                for value, count in collections.Counter(values).items() if count > 1]

    def _run_traffic(self) -> None:
        send_time = replay_time = 0.0
        while not self._stop_event.is_set():
            with contextlib.suppress(OSError):  # The gateway's port is closed while it restarts.
                is_silent = time.monotonic() > self._last_ike_time + RECONNECT_DELAY_SECONDS
                if self.must_reconnect or (self.may_reconnect and is_silent):
                    self._connect_peer()
                if time.monotonic() >= send_time:
                    send_time = time.monotonic() + PACKET_INTERVAL_SECONDS
                    self._send_packets()
                if time.monotonic() >= replay_time:
                    replay_time = time.monotonic() + REPLAY_INTERVAL_SECONDS
                    for udp_socket in self._sockets[-3:]:
                        udp_socket.replay_datagrams()
                self._receive_datagrams()

    def _connect_peer(self) -> None:
        udp_socket = RecordingSocket()
        try:
            udp_socket.connect((self._tunnel["gateway_address"], self._tunnel["nat_t_port"]))
            udp_socket.settimeout(RECONNECT_DELAY_SECONDS)
            self._peer = Peer(self._config, udp_socket, self._record, child_lifetime=3600,
                              ike_lifetime=3600)
        except (OSError, AssertionError):
            udp_socket.close()
            self._stop_event.wait(REPLAY_INTERVAL_SECONDS)
            return
        self._sockets.append(udp_socket)
        self._last_ike_time = time.monotonic()
        self.must_reconnect = False

    def _send_packets(self) -> None:
        if not self._peer:
            return
        outbound_packet = build_packet(CLOUD_HOST, OFFICE_HOST, os.urandom(TOKEN_SIZE))
        self._vtep_socket.sendto(build_vxlan_header(self._network) + outbound_packet,
                                 (self._network["vxlan_address"], self._network["vxlan_port"]))
        inbound_packet = build_packet(OFFICE_HOST, CLOUD_HOST, os.urandom(TOKEN_SIZE))
        self._peer.socket.send(self._peer.encrypt_packet(inbound_packet))
        self._peer.send_due_request()

    def _receive_datagrams(self) -> None:
        sockets = [self._vtep_socket, *self._sockets]
        for udp_socket in select.select(sockets, [], [], PACKET_INTERVAL_SECONDS / 4)[0]:
            datagram = udp_socket.recv(65535)
            if udp_socket is self._vtep_socket:
                self._delivered_tokens.append(datagram[-TOKEN_SIZE:])
            elif datagram.startswith(NON_ESP_MARKER):
                self._handle_message(udp_socket, datagram[len(NON_ESP_MARKER):])
            elif len(datagram) > 16 and self._peer and self._peer.decrypt_packet(datagram):
                self._esp_packets.append(datagram)

    def _handle_message(self, udp_socket: socket.socket, message: bytes) -> None:
        if message[16] != PayloadType.SK:
            return
        self._ike_messages.add(message)
        if not self._peer or udp_socket is not self._peer.socket:
            return
        if message[19] & IKE_RESPONSE_FLAG:
            if message[18] == Exchange.INFORMATIONAL:
                self._last_ike_time = time.monotonic()
        else:
            if self.holds_rekeys and message[18] == Exchange.CREATE_CHILD_SA:
                self.has_held_rekey = True
                return
            # With a window of one request, a device ignores those before the latest.
            message_id = int.from_bytes(message[20:24], "big")
            if message_id < self._latest_request_ids.get(message[:16], 0):
                return
            self._latest_request_ids[message[:16]] = message_id
        self._peer.handle_message(message)
