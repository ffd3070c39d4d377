"""A VPN device and a VTEP on UDP sockets, whose packets Scapy builds and checks.

Each receive_packet() reverts one decrement of the hop limit, so its result equals the packet that
the other end sent only if the gateway was exactly one hop.
"""

import os
import select
import socket
import time
from collections.abc import Iterator
from typing import Any

from scapy.layers.inet import IP, UDP, defragment
from scapy.layers.inet6 import IPv6
from scapy.layers.ipsec import ESP, SecurityAssociation
from scapy.layers.l2 import Ether
from scapy.layers.vxlan import VXLAN
from scapy.utils import checksum

from harness.cluster import CLOUD_HOST, OFFICE_HOST, ROUTER_MAC, Resource
from harness.ike_initiator import IkeInitiator, InitiatorConfig
from harness.process import TIMEOUT_SECONDS
from harness.traffic_history import NAT_KEEPALIVE, NON_ESP_MARKER, is_mtu_probe

MAX_DATAGRAM_SIZE = 65535
SA_INIT_REQUEST_FIELDS = bytes([33, 0x20, 34, 0x08])  # First payload, version, exchange and flags.
# What follows the SPIs in a response with INVALID_MAJOR_VERSION (RFC 7296, section 2.5).
VERSION_REFUSAL = bytes.fromhex("29202220 00000000 00000024 00000008 00000005")
IKE_RETRANSMISSION_SECONDS = 10
VXLAN_INNER_MTU = 1450  # Over IPv4 and Ethernet.
IPV6_VXLAN_INNER_MTU = 1430


def open_loopback_socket() -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind(("127.0.0.1", 0))
    udp_socket.settimeout(TIMEOUT_SECONDS)
    return udp_socket


def build_udp_packet(source: str, destination: str, payload: bytes) -> bytes:
    layer = IPv6 if ":" in source else IP
    return bytes(layer(src=source, dst=destination) / UDP(sport=40000, dport=40001) / payload)


def parse_ip_packet(packet: bytes) -> Any:
    return (IPv6 if packet[0] >> 4 == 6 else IP)(packet)


def increment_hop_limit(packet: bytes) -> bytes:
    """Return packet as it was one router earlier. Its header checksum must be correct."""
    restored = bytearray(packet)
    if packet[0] >> 4 == 6:
        restored[7] += 1
        return bytes(restored)
    header_size = (packet[0] & 0x0F) * 4
    assert checksum(packet[:header_size]) == 0, f"wrong IPv4 header checksum in {packet.hex()}"
    restored[8] += 1
    restored[10:12] = bytes(2)
    restored[10:12] = checksum(bytes(restored[:header_size])).to_bytes(2, "big")
    return bytes(restored)


class ScapyPeer:
    """Connects to tunnel on construction. ESP uses raw_socket if there is one."""

    def __init__(self, udp_socket: socket.socket, tunnel: Resource,
                 config: InitiatorConfig, raw_socket: socket.socket | None = None) -> None:
        self.socket = udp_socket
        self.inner_mtu = tunnel.get("mtu") or MAX_DATAGRAM_SIZE
        self._responses: set[bytes] = set()
        self.esp_socket = raw_socket or udp_socket
        self._ike_prefix = b"" if raw_socket else NON_ESP_MARKER
        self.socket.connect((tunnel["gateway_address"],
                             tunnel["ike_port" if raw_socket else "nat_t_port"]))
        if raw_socket:
            raw_socket.connect((tunnel["gateway_address"], 0))
        self.ike = IkeInitiator(config, self._send_ike_request)
        child_sa = self.ike.establish_child_sa()
        self.inbound_spi = child_sa.inbound_spi
        self.keys = (child_sa.outbound_key, child_sa.inbound_key)
        self._outer_header = IP(src="127.0.0.1", dst="127.0.0.1", proto="esp")
        self._outbound_sa, self._inbound_sa = (
            SecurityAssociation(ESP, spi=spi, crypt_algo="AES-GCM", crypt_key=key,
                                tunnel_header=self._outer_header, esn_en=config.uses_esn)
            for spi, key in zip((child_sa.outbound_spi, child_sa.inbound_spi), self.keys))
        self._next_sequence_number = 1

    def encrypt_packet(self, inner_packet: bytes, sequence_number: int | None = None) -> bytes:
        """Return an ESP packet. sequence_number defaults to the one after the last call's."""
        number = sequence_number or self._next_sequence_number
        self._next_sequence_number = number + 1
        high_bits, low_bits = divmod(number, 2**32)
        packet = self._outbound_sa.encrypt(parse_ip_packet(inner_packet), seq_num=low_bits,
                                           esn=high_bits)
        return bytes(packet[ESP])

    def send_packet(self, inner_packet: bytes, sequence_number: int | None = None) -> None:
        self.esp_socket.send(self.encrypt_packet(inner_packet, sequence_number))

    def receive_packet(self) -> bytes:
        """Return the inner packet of the next ESP packet, whose ICV Scapy verifies."""
        for data in self._answer_liveness_checks(self.esp_socket):
            if (self.esp_socket.family, self.esp_socket.type) == (socket.AF_INET, socket.SOCK_RAW):
                data = bytes(IP(data).payload)
            if packet := bytes(self._inbound_sa.decrypt(self._outer_header / ESP(data))):
                break  # It is no dummy.
        return increment_hop_limit(packet)

    def receive_ike_request(self) -> bytes:
        return next(self._receive_datagrams(self.socket)).removeprefix(self._ike_prefix)

    def answer_mtu_probe(self) -> bool:
        """Return False unless the next datagram on the IKE socket is a probe, and then leave it."""
        message = self.socket.recv(MAX_DATAGRAM_SIZE, socket.MSG_PEEK)[len(self._ike_prefix):]
        if not is_mtu_probe(message):
            return False
        self.socket.recv(MAX_DATAGRAM_SIZE)
        self.socket.send(self._ike_prefix + message[:16] + VERSION_REFUSAL)
        return True

    def check_round_trip(self, vtep: "ScapyVtep", payload_size: int, office_host: str = OFFICE_HOST,
                         cloud_host: str = CLOUD_HOST) -> None:
        """Send a random packet each way, and require it to be the next one that arrives."""
        request = build_udp_packet(office_host, cloud_host, os.urandom(payload_size))
        self.send_packet(request)
        assert request == (vtep.receive_packet() if len(request) <= vtep.inner_mtu
                           else reassemble_packet(vtep, max_fragment_size=vtep.inner_mtu))
        response = build_udp_packet(cloud_host, office_host, os.urandom(payload_size))
        vtep.send_packet(response)
        assert response == (self.receive_packet() if len(response) <= self.inner_mtu
                            else reassemble_packet(self, max_fragment_size=self.inner_mtu))

    def _send_ike_request(self, request: bytes) -> bytes:
        """Retransmit as any device does: a front end drops IKE while its controllers stall."""
        self.socket.send(self._ike_prefix + request)
        for _ in range(int(self.socket.gettimeout() or 0) // IKE_RETRANSMISSION_SECONDS - 1):
            if select.select([self.socket], [], [], IKE_RETRANSMISSION_SECONDS)[0]:
                break
            self.socket.send(self._ike_prefix + request)
        response = next(self._answer_liveness_checks(self.socket))
        self._responses.add(response)
        return response.removeprefix(self._ike_prefix)

    def _answer_liveness_checks(self, source: socket.socket) -> Iterator[bytes]:
        """Yield the other datagrams."""
        for datagram in self._receive_datagrams(source):
            if response := self.ike.answer_liveness_check(datagram.removeprefix(self._ike_prefix)):
                self.socket.send(self._ike_prefix + response)
            else:
                yield datagram

    def _receive_datagrams(self, source: socket.socket) -> Iterator[bytes]:
        """Skip keepalives, MTU probes, copies of IKE responses, and handshakes."""
        deadline = time.monotonic() + (source.gettimeout() or 0)
        while True:
            datagram = source.recv(MAX_DATAGRAM_SIZE)
            # Only an IKE_SA_INIT request has no responder SPI, and an initiator's flag.
            message = datagram.removeprefix(self._ike_prefix)
            is_handshake = message[8:20] == bytes(8) + SA_INIT_REQUEST_FIELDS
            if not (datagram == NAT_KEEPALIVE or datagram in self._responses or is_handshake
                    or is_mtu_probe(message)):
                yield datagram
            if time.monotonic() > deadline:
                raise TimeoutError("only keepalives, dummy packets or copies arrived")


class ScapyVtep:
    def __init__(self, udp_socket: socket.socket, network: Resource) -> None:
        self.socket = udp_socket
        self._network = network
        # The gateway must fragment a larger inner packet.
        self.inner_mtu = (IPV6_VXLAN_INNER_MTU if udp_socket.family == socket.AF_INET6
                          else VXLAN_INNER_MTU)

    def encapsulate_packet(self, inner_packet: bytes) -> bytes:
        return bytes(VXLAN(flags="Instance", vni=self._network["vni"])
                     / Ether(src=ROUTER_MAC, dst=self._network["gateway_mac"])
                     / parse_ip_packet(inner_packet))

    def send_packet(self, inner_packet: bytes) -> None:
        self.socket.sendto(self.encapsulate_packet(inner_packet),
                           (self._network["vxlan_address"], self._network["vxlan_port"]))

    def receive_packet(self) -> bytes:
        """Return the next inner packet, which must be addressed to this network's router."""
        datagram = VXLAN(self.socket.recv(MAX_DATAGRAM_SIZE))
        frame = datagram[Ether]
        expected_fields = (self._network["vni"], self._network["gateway_mac"], ROUTER_MAC)
        assert (datagram.vni, frame.src, frame.dst) == expected_fields, repr(datagram)
        return increment_hop_limit(bytes(frame.payload))


def reassemble_packet(endpoint: ScapyPeer | ScapyVtep, max_fragment_size: int) -> bytes:
    """Receive the next inner packet, or all of its IPv4 fragments."""
    fragments = [endpoint.receive_packet()]
    while fragments[-1][0] >> 4 == 4 and IP(fragments[-1]).flags.MF:
        fragments.append(endpoint.receive_packet())
    assert max(map(len, fragments)) <= max_fragment_size
    if len(fragments) == 1:
        return fragments[0]
    [packet] = defragment([IP(fragment) for fragment in fragments])
    return bytes(packet)
