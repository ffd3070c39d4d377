"""A device's BGP speaker (RFC 4271, RFC 4724). Its TCP is the kernel's, behind a TUN interface."""

import contextlib
import fcntl
import ipaddress
import os
import random
import select
import socket
import struct
import termios
import threading
import time
from collections.abc import Iterator

from audit.record import CHANGING_PREFIX, RouteChange, RouterRecord
from harness.bgp_daemons import DEVICE_INSIDE_ADDRESS, GATEWAY_INSIDE_ADDRESS
from harness.namespace import NetworkNamespace

DEVICE_AS, BGP_PORT, HOLD_TIME_SECONDS, RESTART_TIME_SECONDS = 65010, 179, 90, 120
OPEN, UPDATE, NOTIFICATION, KEEPALIVE = range(1, 5)
HEADER, MARKER = struct.Struct("!16sHB"), b"\xff" * 16
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
POLL_SECONDS = 0.01


def _encode_message(message_type: int, body: bytes = b"") -> bytes:
    return HEADER.pack(MARKER, HEADER.size + len(body), message_type) + body


def _encode_open() -> bytes:
    """It offers IPv4 unicast, 4-byte AS numbers, and graceful restart with forwarding state."""
    capabilities = struct.pack("!BBHxB BBI BBHHBB", 1, 4, 1, 1, 65, 4, DEVICE_AS,
                               64, 6, RESTART_TIME_SECONDS, 1, 1, 0x80)
    return _encode_message(OPEN, struct.pack(
        "!BHH4sBBB", 4, DEVICE_AS, HOLD_TIME_SECONDS, socket.inet_aton(DEVICE_INSIDE_ADDRESS),
        len(capabilities) + 2, 2, len(capabilities)) + capabilities)


def _encode_update(prefix: str, is_announced: bool) -> bytes:
    """prefix has 24 bits."""
    route = bytes([24]) + ipaddress.ip_network(prefix).network_address.packed[:3]
    if not is_announced:
        return _encode_message(UPDATE, struct.pack("!H4s2x", len(route), route))
    attributes = struct.pack("!BBBx BBBBBI BBB4s", 0x40, 1, 1, 0x40, 2, 6, 2, 1, DEVICE_AS,
                             0x40, 3, 4, socket.inet_aton(DEVICE_INSIDE_ADDRESS))
    return _encode_message(UPDATE, struct.pack("!2xH", len(attributes)) + attributes + route)


def _decode_prefixes(data: bytes) -> Iterator[str]:
    while data:
        end = 1 + (data[0] + 7) // 8
        yield f"{socket.inet_ntoa(data[1:end].ljust(4, bytes(1)))}/{data[0]}"
        data = data[end:]


class Router:
    """Always announces prefix, and announces and withdraws CHANGING_PREFIX in turn."""

    def __init__(self, resources: contextlib.ExitStack, record: RouterRecord, prefix: str,
                 seed: float) -> None:
        self.record = record
        self.must_reconnect = False
        self.is_established = False
        self._prefix = prefix
        self._random = random.Random(seed)
        self._input = b""
        self._queued_change: RouteChange | None = None  # Until read_packets() returns its message.
        self._namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
        self._tun = self._namespace.call_function(
            lambda: os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        resources.callback(os.close, self._tun)
        fcntl.ioctl(self._tun, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN_WITHOUT_HEADER))
        self._namespace.configure_interface("tun0", DEVICE_INSIDE_ADDRESS)

    def read_packets(self) -> Iterator[bytes]:
        with contextlib.suppress(BlockingIOError):
            while True:
                if (packet := os.read(self._tun, 2048))[0] >> 4 != 4:
                    continue
                if self._queued_change and MARKER in packet:
                    self._queued_change.send_time, self._queued_change = time.time(), None
                yield packet

    def write_packet(self, packet: bytes) -> None:
        os.write(self._tun, packet)

    def run_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.1):
            with self._namespace.call_function(socket.socket) as connection:
                connection.settimeout(1)
                # A reset, unlike a FIN, leaves no segment to retransmit after the next SYN.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.must_reconnect = False
                if connection.connect_ex((GATEWAY_INSIDE_ADDRESS, BGP_PORT)) != 0:
                    continue
                try:
                    self._run_session(connection, stop_event)
                except ConnectionError as error:
                    self.record.resets.append((time.time(), repr(error)))
                self.is_established = False

    def _run_session(self, connection: socket.socket, stop_event: threading.Event) -> None:
        """A change precedes the end of the hold time, so only the first KEEPALIVE is needed."""
        self._input = b""
        is_announced = False
        end_of_rib = _encode_message(UPDATE, bytes(4))
        output = (_encode_open() + _encode_message(KEEPALIVE) + _encode_update(self._prefix, True)
                  + end_of_rib)
        while True:
            change = self._queued_change = RouteChange(is_announced, time.time())
            self.record.changes.append(change)
            connection.sendall(output)
            # Some withdrawals outlast a fault, which must not undo them.
            duration = (self._random.uniform(0.05, 3 if is_announced else 8)
                        if len(self.record.changes) > 1 else 1)
            while time.time() < change.acknowledgement_time + duration:
                if stop_event.is_set() or self.must_reconnect:
                    return
                self._receive_messages(connection)
                if fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)) == bytes(4):
                    change.acknowledgement_time = min(change.acknowledgement_time, time.time())
                    self.is_established = True
            is_announced = not is_announced
            output = _encode_update(CHANGING_PREFIX, is_announced)

    def _receive_messages(self, connection: socket.socket) -> None:
        if select.select([connection], [], [], POLL_SECONDS)[0]:
            if not (data := connection.recv(65535)):
                raise ConnectionResetError("the gateway closed the connection")
            self._input += data
        while len(self._input) >= HEADER.size:
            _, size, message_type = HEADER.unpack_from(self._input)
            if len(self._input) < size:
                return
            body, self._input = self._input[HEADER.size:size], self._input[size:]
            if message_type == NOTIFICATION:
                raise ConnectionResetError(f"NOTIFICATION {body.hex()}")
            if message_type == UPDATE:
                offset = 2 + int.from_bytes(body[:2], "big")
                self.record.withdrawn_prefixes.update(_decode_prefixes(body[2:offset]))
                offset += 2 + int.from_bytes(body[offset:offset + 2], "big")
                self.record.advertised_prefixes.update(_decode_prefixes(body[offset:]))
