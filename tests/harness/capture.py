"""Lossless capture of the IPv4 UDP datagrams and raw ESP on an interface."""

import functools
import mmap
import socket
import struct
from dataclasses import dataclass

from harness.namespace import NetworkNamespace

# packet(7). A ring, unlike a receive buffer, is not limited by net.core.rmem_max.
ETH_P_ALL = 3
SOL_PACKET, PACKET_RX_RING, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING = 263, 5, 6, 23
TP_STATUS_KERNEL, TP_STATUS_USER = 0, 1
TPACKET_HEADER = struct.Struct("LIIHHII")
SLOT_SIZE, SLOT_COUNT, SLOTS_PER_BLOCK = 2048, 65536, 32

ETHERNET_HEADER_SIZE, UDP_HEADER_SIZE = 14, 8
RAW_ESP_PORT = 0
ETHER_TYPE_IPV4 = b"\x08\x00"


@dataclass(frozen=True)
class Ipv4Packet:
    """Decodes only the fields that tests use, because Scapy is too slow for whole captures."""

    data: bytes

    @staticmethod
    def parse_frame(frame: bytes) -> "Ipv4Packet | None":
        return Ipv4Packet(frame[ETHERNET_HEADER_SIZE:]) if frame[12:14] == ETHER_TYPE_IPV4 else None

    @property
    def protocol(self) -> int:
        return self.data[9]

    @property
    def fragment_offset(self) -> int:
        return (int.from_bytes(self.data[6:8], "big") & 0x1FFF) * 8

    @property
    def source(self) -> str:
        return socket.inet_ntoa(self.data[12:16])

    @property
    def payload(self) -> bytes:
        return self.data[(self.data[0] & 0x0F) * 4:int.from_bytes(self.data[2:4], "big")]


@dataclass(frozen=True)
class Datagram:
    timestamp: float
    source: str
    destination_port: int
    payload: bytes
    frame: bytes


class Capture:
    """Never records the frames that inject_frame() sends. namespace=None is the caller's."""

    def __init__(self, namespace: NetworkNamespace | None, interface: str,
                 includes_outgoing: bool) -> None:
        open_socket = functools.partial(socket.socket, socket.AF_PACKET, socket.SOCK_RAW)
        self._socket = namespace.call_function(open_socket) if namespace else open_socket()
        self._socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, not includes_outgoing)
        self._socket.setsockopt(SOL_PACKET, PACKET_RX_RING, struct.pack(
            "IIII", SLOT_SIZE * SLOTS_PER_BLOCK, SLOT_COUNT // SLOTS_PER_BLOCK, SLOT_SIZE,
            SLOT_COUNT))
        self._ring = mmap.mmap(self._socket.fileno(), SLOT_SIZE * SLOT_COUNT)
        self._offset = 0
        self._socket.bind((interface, ETH_P_ALL))

    def close(self) -> None:
        self._ring.close()
        self._socket.close()

    def inject_frame(self, frame: bytes) -> None:
        self._socket.send(frame)

    def read_datagrams(self) -> list[Datagram]:
        """Return the datagrams since the last call. Fail if the capture missed any."""
        datagrams = []
        while self._ring[self._offset] & TP_STATUS_USER:
            timestamp, frame, packet = self._read_frame()
            if not packet or packet.fragment_offset:
                continue
            if packet.protocol == socket.IPPROTO_ESP:
                datagrams.append(
                    Datagram(timestamp, packet.source, RAW_ESP_PORT, packet.payload, frame))
            elif packet.protocol == socket.IPPROTO_UDP:
                port = int.from_bytes(packet.payload[2:4], "big")
                datagrams.append(Datagram(timestamp, packet.source, port,
                                          packet.payload[UDP_HEADER_SIZE:], frame))
        statistics = self._socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
        _, drop_count = struct.unpack("II", statistics)
        assert drop_count == 0, "the capture ring overflowed"
        return datagrams

    def _read_frame(self) -> tuple[float, bytes, Ipv4Packet | None]:
        _, size, captured_size, frame_offset, network_offset, seconds, microseconds = (
            TPACKET_HEADER.unpack_from(self._ring, self._offset))
        start = self._offset + frame_offset
        frame = self._ring[start:start + captured_size]
        struct.pack_into("L", self._ring, self._offset, TP_STATUS_KERNEL)
        self._offset = (self._offset + SLOT_SIZE) % len(self._ring)
        data = frame[network_offset - frame_offset:]  # An interface may have no link header.
        packet = Ipv4Packet(data) if data and data[0] >> 4 == 4 else None
        is_tcp = packet and packet.protocol == socket.IPPROTO_TCP
        assert captured_size == size or is_tcp, "a frame exceeds SLOT_SIZE"
        return seconds + microseconds / 1e6, frame, packet
