"""What a device and a tenant network saw of one tunnel, taken from packet captures alone."""

import collections
import enum
import itertools
import socket
import struct
from collections.abc import Iterable
from dataclasses import dataclass, field

from harness.capture import RAW_ESP_PORT, Datagram, Ipv4Packet

IKE_PORT, NAT_T_PORT, VXLAN_PORT = 500, 4500, 4789
NON_ESP_MARKER, NAT_KEEPALIVE = bytes(4), b"\xff"
IKE_RESPONSE_FLAG = 0x20
VXLAN_HEADER_SIZE = 8
MTU_PROBE_FIELDS = bytes([43, 0xF0, 34, 0x08])  # First payload, version, exchange and flags.


def is_mtu_probe(message: bytes) -> bool:
    """message starts at the IKE header."""
    return message[8:20] == bytes(8) + MTU_PROBE_FIELDS


class Exchange(enum.IntEnum):
    IKE_SA_INIT = 34
    IKE_AUTH = 35
    CREATE_CHILD_SA = 36
    INFORMATIONAL = 37
    IKE_INTERMEDIATE = 43
    IKE_FOLLOWUP_KE = 44


@dataclass(frozen=True)
class IkeRequest:
    """A retransmission equals its original."""

    exchange: Exchange
    is_from_gateway: bool
    spis: bytes
    message_id: int


def find_repeated_values(values: Iterable[bytes]) -> list[str]:
    return [value.hex() for value, count in collections.Counter(values).items() if count > 1]


def is_unique_by_construction(packet: Ipv4Packet) -> bool:
    """Linux numbers the packets of a connection, but gives ID 0 to those sent without a socket."""
    return packet.protocol != socket.IPPROTO_TCP or packet.data[4:6] != bytes(2)


@dataclass
class TrafficHistory:
    """Inbound is from the device to the tenant network."""

    gateway_addresses: set[str]
    ike_requests: dict[IkeRequest, float] = field(default_factory=dict)  # With their first times.
    inbound_esp: list[Datagram] = field(default_factory=list)
    outbound_esp: list[Datagram] = field(default_factory=list)
    delivered_packets: list[Ipv4Packet] = field(default_factory=list)

    def add_datagram(self, datagram: Datagram) -> None:
        is_from_gateway = datagram.source in self.gateway_addresses
        port, payload = datagram.destination_port, datagram.payload
        if payload == NAT_KEEPALIVE:
            return
        if port == VXLAN_PORT and is_from_gateway:
            if packet := Ipv4Packet.parse_frame(payload[VXLAN_HEADER_SIZE:]):  # Not for ARP.
                self.delivered_packets.append(packet)
        elif port == IKE_PORT:
            self._add_ike_message(payload, is_from_gateway, datagram.timestamp)
        elif port == NAT_T_PORT and payload.startswith(NON_ESP_MARKER):
            self._add_ike_message(payload[len(NON_ESP_MARKER):], is_from_gateway,
                                  datagram.timestamp)
        elif port in (NAT_T_PORT, RAW_ESP_PORT):
            (self.outbound_esp if is_from_gateway else self.inbound_esp).append(datagram)

    def count_requests(self, exchange: Exchange, is_from_gateway: bool) -> int:
        return sum((request.exchange, request.is_from_gateway) == (exchange, is_from_gateway)
                   for request in self.ike_requests)

    def get_outbound_sa_start_times(self) -> list[float]:
        """Return the time of the first packet that the gateway sent with each SPI."""
        start_times = {packet.payload[:4]: packet.timestamp for packet in self.outbound_esp[::-1]}
        return sorted(start_times.values())

    def list_completed_rekeys(self) -> set[tuple[str, str]]:
        """Return pairs of "gateway" or "device", and "ike" or "child".

        A request has completed a rekey if new SPIs are in use by the time of the next one.
        """
        requests = [(request, time) for request, time in self.ike_requests.items()
                    if request.exchange == Exchange.CREATE_CHILD_SA]
        start_times = self.get_outbound_sa_start_times()
        rekeys = set()
        for (request, time), (next_request, next_time) in itertools.pairwise(requests):
            initiator = "gateway" if request.is_from_gateway else "device"
            if next_request.spis != request.spis:
                rekeys.add((initiator, "ike"))
            elif any(time < start_time < next_time for start_time in start_times):
                rekeys.add((initiator, "child"))
        return rekeys

    def check_safety(self) -> None:
        """Fail on a reused sequence number or IV, or on a packet that was delivered twice."""
        packets = [datagram.payload for datagram in self.outbound_esp]
        assert packets and self.delivered_packets, "the captures have no traffic"
        reused_numbers = find_repeated_values(packet[:8] for packet in packets)
        assert not reused_numbers, "reused (SPI, sequence number)"
        reused_ivs = find_repeated_values(packet[:4] + packet[8:16] for packet in packets)
        assert not reused_ivs, "reused (SPI, IV)"
        duplicates = find_repeated_values(
            packet.data for packet in self.delivered_packets if is_unique_by_construction(packet))
        assert not duplicates, "duplicate delivery"

    def _add_ike_message(self, message: bytes, is_from_gateway: bool, timestamp: float) -> None:
        spis, exchange, flags, message_id = struct.unpack_from("!16s2xBBI", message)
        if not flags & IKE_RESPONSE_FLAG and not is_mtu_probe(message):
            self.ike_requests.setdefault(
                IkeRequest(Exchange(exchange), is_from_gateway, spis, message_id), timestamp)
