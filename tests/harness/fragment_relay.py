"""A UDP relay between a device and the gateway that reorders and loses IKE fragments."""

import contextlib
import random
import select
import socket
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from harness.namespace_site import DEVICE_ADDRESS, GATEWAY_ADDRESS, NamespaceTopology
from harness.traffic_history import NAT_T_PORT, NON_ESP_MARKER

# The non-ESP marker, the SPIs, the first payload's type, and the fragment's number and count.
FRAGMENT_HEADERS = struct.Struct("!4s16sB15xHH")
ENCRYPTED_FRAGMENT = 53
IP_AND_UDP_HEADER_SIZE = 28
POLL_INTERVAL_SECONDS = 0.05


@dataclass
class FragmentedMessage:
    packet_sizes: dict[int, int] = field(default_factory=dict)  # By fragment number.
    transmission_count: int = 0
    held_fragments: list[bytes] = field(default_factory=list)


class FragmentRelay:
    """Shuffles each transmission of a fragmented message, and drops one fragment of the first."""

    port = 4600

    def __init__(self) -> None:
        self.requests: dict[bytes, FragmentedMessage] = {}  # By SPIs.
        self.responses: dict[bytes, FragmentedMessage] = {}
        self._random = random.Random(11)

    def relay_datagram(self, datagram: bytes, is_from_device: bool) -> list[bytes]:
        """Return the datagrams to forward."""
        marker, spis, payload_type, number, count = FRAGMENT_HEADERS.unpack_from(
            datagram.ljust(FRAGMENT_HEADERS.size))
        if (marker, payload_type) != (NON_ESP_MARKER, ENCRYPTED_FRAGMENT):
            return [datagram]
        messages = self.requests if is_from_device else self.responses
        message = messages.setdefault(spis, FragmentedMessage())
        message.packet_sizes[number] = IP_AND_UDP_HEADER_SIZE + len(datagram)
        message.held_fragments.append(datagram)
        if number < count:
            return []
        fragments, message.held_fragments = message.held_fragments, []
        self._random.shuffle(fragments)
        message.transmission_count += 1
        return fragments[1:] if message.transmission_count == 1 else fragments


@contextlib.contextmanager
def run_fragment_relay(topology: NamespaceTopology) -> Iterator[FragmentRelay]:
    """The device reaches the relay at the gateway's address, from the NAT traversal port."""
    relay, stop_event = FragmentRelay(), threading.Event()

    def forward_datagrams(device_socket: socket.socket, gateway_socket: socket.socket) -> None:
        while not stop_event.is_set():
            sockets = [device_socket, gateway_socket]
            for source in select.select(sockets, [], [], POLL_INTERVAL_SECONDS)[0]:
                for datagram in relay.relay_datagram(source.recv(65535), source is device_socket):
                    if source is device_socket:
                        gateway_socket.sendto(datagram, (GATEWAY_ADDRESS, NAT_T_PORT))
                    else:
                        device_socket.sendto(datagram, (DEVICE_ADDRESS, NAT_T_PORT))

    with (topology.gateway.open_udp_socket() as device_socket,
          topology.office.open_udp_socket() as gateway_socket,
          ThreadPoolExecutor(max_workers=1) as executor):
        device_socket.bind((GATEWAY_ADDRESS, relay.port))
        forwarding = executor.submit(forward_datagrams, device_socket, gateway_socket)
        try:
            yield relay
        finally:
            stop_event.set()
            forwarding.result()
