"""Decodes the captures, and checks the promises that hold under any faults: P1, P2 and P6."""

import collections
import ipaddress
import socket
from dataclasses import dataclass

from audit import esp
from audit.record import (ECHO, INBOUND, LABEL, LABEL_RANGE, TRANSIT, VXLAN_OVERHEAD,
                          CapturedDatagram, Findings, Record, TunnelRecord)
from harness.ike_initiator import PayloadType
from harness.traffic_history import NAT_KEEPALIVE, NON_ESP_MARKER, Exchange

PEER_WINDOW_SIZE = 32
DELETED_SA_LINGER_SECONDS = 1.0


@dataclass(slots=True)
class Packet:
    tunnel_index: int
    direction: int
    data: bytes
    send_time: float
    arrival_time: float | None = None  # None also if the peer had to reject it.
    carrier_index: int | None = None  # Of the tunnel through which it passed.

    @property
    def has_left_gateway(self) -> bool:
        return self.carrier_index is not None


def decrement_ttl(packet: bytes) -> bytes:
    """Return an IPv4 packet without options as the gateway must forward it."""
    header = packet[:8] + bytes([packet[8] - 1, packet[9], 0, 0]) + packet[12:20]
    checksum = -int.from_bytes(header, "big") % 0xFFFF
    return header[:10] + checksum.to_bytes(2, "big") + packet[12:]


def _is_echo_reply(reply: bytes, request: bytes) -> bool:
    """A valid checksum makes the bytes that it covers a multiple of 0xFFFF."""
    return (reply[:4] == request[:4] and reply[9] == request[9]
            and reply[12:22] == request[16:20] + request[12:16] + bytes(2)
            and reply[24:] == request[24:]
            and all(int.from_bytes(part, "big") % 0xFFFF == 0 for part in (reply[:20], reply[20:])))


class _CaptureDecoder:
    def __init__(self, record: Record, findings: Findings) -> None:
        self.packets: dict[bytes, Packet] = {}
        self._tunnels = record.list_all_tunnels()
        self._first_handshake_index = len(self._tunnels)
        self._tunnels += record.timed_out_handshakes
        self._findings = findings
        # The gateway may use an SPI again after its SA was deleted.
        self._senders = collections.defaultdict(list)
        self._receivers = {}
        for index, tunnel in enumerate(self._tunnels):
            for child in tunnel.sas:
                sa = child.sa
                self._senders[sa.outbound_spi].append(
                    esp.EspCipher(sa.outbound_spi, sa.outbound_key, tunnel.uses_esn))
                self._receivers[tunnel.peer_port, sa.inbound_spi] = (
                    index, child, esp.EspCipher(sa.inbound_spi, sa.inbound_key, tunnel.uses_esn))
        self._rollbacks = [episode for episode in record.episodes if episode.is_rollback]
        self._router_indices = {router.tunnel_index for router in record.routers}
        self._stream_bytes: dict[tuple[int, bytes, int], int] = {}
        self._sent_esp: set[bytes] = set()
        self._used_values: set[tuple[bytes, str, int]] = set()
        self._highest_numbers: dict[bytes, int] = {}
        self._ike_messages: dict[tuple[str, bytes], bytes] = {}

    def add_sent_packet(self, data: bytes, send_time: float) -> None:
        tunnel_index, direction, _ = LABEL.unpack(data[LABEL_RANGE])
        self.packets[data[LABEL_RANGE]] = Packet(tunnel_index, direction, data, send_time)

    def add_sent_esp(self, datagram: CapturedDatagram) -> None:
        if datagram.payload in self._sent_esp:
            self._findings.increment_figure("replayed_packet_count")
            return
        self._sent_esp.add(datagram.payload)
        ciphers = self._senders[int.from_bytes(datagram.payload[:4], "big")]
        packets = (cipher.decrypt_packet(datagram.payload) for cipher in ciphers)
        if (data := next(filter(None, packets)))[9] != socket.IPPROTO_TCP:
            self.add_sent_packet(data, datagram.time)

    def add_received_esp(self, datagram: CapturedDatagram) -> None:
        spi, number, iv = esp.HEADER.unpack_from(datagram.payload)
        receiver = self._receivers.get((datagram.destination_port, spi))
        if not receiver or not (data := receiver[2].decrypt_packet(datagram.payload)):
            self._findings.add_violation("P6", f"port {datagram.destination_port} cannot decrypt "
                                               f"ESP with spi={spi:#x} at {datagram.time:.3f}")
            return
        index, child, _ = receiver
        key = child.sa.inbound_key
        for name, value in (("sequence_number", number), ("iv", iv)):
            if (key, name, value) in self._used_values:
                self._findings.add_violation("P1", f"{self._tunnels[index].name} reused "
                                                   f"{name}={value} at {datagram.time:.3f}")
            self._used_values.add((key, name, value))
        self._highest_numbers[key] = max(number, self._highest_numbers.get(key, 0))
        if data[9] == socket.IPPROTO_TCP and index in self._router_indices:
            self._add_bgp_segment(index, data[20:], datagram.time)
            return
        packet = self._match_packet(data, datagram.time, tunnel_index=index)
        if (packet and number > self._highest_numbers[key] - PEER_WINDOW_SIZE
                and datagram.time < child.deletion_time + DELETED_SA_LINGER_SECONDS):
            packet.arrival_time = datagram.time

    def add_received_vxlan(self, datagram: CapturedDatagram) -> None:
        if packet := self._match_packet(datagram.payload[VXLAN_OVERHEAD:], datagram.time,
                                        vni=int.from_bytes(datagram.payload[4:7], "big")):
            packet.arrival_time = datagram.time

    def add_received_ike(self, message: bytes, time: float) -> None:
        """Only an INFORMATIONAL message or the refusal of a handshake may be encrypted anew.

        Neither is stored, so a second controller may answer the same request, with another IV.
        After a rollback, the gateway cannot know which message IDs it has used.
        """
        spis, exchange = message[:16], message[18]
        if exchange != Exchange.IKE_SA_INIT and message[16] == PayloadType.NOTIFY:
            # It uses no key. A peer records a failure if it had a message on that IKE SA before.
            self._findings.increment_figure("unprotected_notification_count")
            return
        # An IKE_AUTH response that authenticates the gateway starts with its identity.
        is_refusal = (exchange, message[16], message[28]) == (Exchange.IKE_AUTH, PayloadType.SK,
                                                              PayloadType.NOTIFY)
        values = {} if exchange == Exchange.IKE_SA_INIT else {("IV", message[32:40]): message}
        if exchange in (Exchange.IKE_AUTH, Exchange.CREATE_CHILD_SA) and not any(
                episode.start_time < time < episode.recovery_time for episode in self._rollbacks):
            values["message ID", message[19:24]] = b"refusal" if is_refusal else message
        for (name, field), value in values.items():
            if self._ike_messages.setdefault((name, spis + field), value) != value:
                self._findings.add_violation("P1", f"IKE SA {spis.hex()} reused its {name}")
        self._findings.increment_figure("ike_message_count")

    def _add_bgp_segment(self, tunnel_index: int, segment: bytes, time: float) -> None:
        """A controller that takes a session over must retransmit its predecessor's bytes."""
        payload = segment[4 * (segment[12] >> 4):]
        if any(self._stream_bytes.setdefault((tunnel_index, segment[:4], number), value) != value
               for number, value in enumerate(payload, int.from_bytes(segment[4:8], "big"))):
            self._findings.add_violation("BGP", f"{self._tunnels[tunnel_index].name} got other "
                                                f"bytes in a retransmission at {time:.3f}")

    def _is_destination(self, expected: TunnelRecord, vni: int | None,
                        tunnel_index: int | None) -> bool:
        if tunnel_index is None:
            return expected.vni == vni
        actual = self._tunnels[tunnel_index]
        if tunnel_index >= self._first_handshake_index:
            return actual.vni == expected.vni and (ipaddress.ip_address(expected.shared_prefix)
                                                   in ipaddress.ip_network(actual.shared_prefix))
        return actual is expected or (actual.vni == expected.vni
                                      and actual.shared_prefix == expected.shared_prefix != "")

    def _is_expected_arrival(self, packet: Packet, data: bytes, vni: int | None,
                             tunnel_index: int | None) -> bool:
        tunnel = self._tunnels[packet.tunnel_index]
        if (packet.direction == INBOUND) != (tunnel_index is None):
            return False
        if packet.direction == ECHO:
            return tunnel_index == packet.tunnel_index and _is_echo_reply(data, packet.data)
        return data == decrement_ttl(packet.data) and (
            tunnel_index == tunnel.transit_index if packet.direction == TRANSIT
            else self._is_destination(tunnel, vni, tunnel_index))

    def _match_packet(self, data: bytes, time: float, vni: int | None = None,
                      tunnel_index: int | None = None) -> Packet | None:
        """Return the sent packet that became data, if this is its first and correct arrival."""
        packet = self.packets.get(data[LABEL_RANGE])
        if not packet or not self._is_expected_arrival(packet, data, vni, tunnel_index):
            self._findings.add_violation("P6", f"packet {data[LABEL_RANGE].hex()} was altered or "
                                               f"misdelivered at {time:.3f}")
        elif packet.has_left_gateway:
            self._findings.add_violation("P2", f"packet {data[LABEL_RANGE].hex()} was delivered "
                                               f"again at {time:.3f}")
        else:
            packet.carrier_index = packet.tunnel_index if tunnel_index is None else tunnel_index
            self._findings.increment_figure("delivered_packet_count")
            if packet.direction == TRANSIT:
                self._findings.increment_figure("transit_packet_count")
            elif packet.direction == ECHO:
                self._findings.increment_figure("echo_reply_count")
            elif packet.carrier_index != packet.tunnel_index:
                self._findings.increment_figure("shared_prefix_packet_count")
            return packet
        return None


def check_safety(record: Record, findings: Findings) -> list[Packet]:
    """Return every inner packet that was sent, in the order of sending."""
    decoder = _CaptureDecoder(record, findings)
    for datagram in record.vxlan_datagrams:
        if not datagram.is_from_gateway:
            decoder.add_sent_packet(datagram.payload[VXLAN_OVERHEAD:], datagram.time)
    for datagram in record.wan_datagrams:
        if datagram.payload.startswith(NON_ESP_MARKER):
            if datagram.is_from_gateway:
                decoder.add_received_ike(datagram.payload[len(NON_ESP_MARKER):], datagram.time)
        elif not datagram.is_from_gateway:
            decoder.add_sent_esp(datagram)
        elif datagram.payload != NAT_KEEPALIVE:
            decoder.add_received_esp(datagram)
    for datagram in record.vxlan_datagrams:
        if datagram.is_from_gateway:
            decoder.add_received_vxlan(datagram)
    return sorted(decoder.packets.values(), key=lambda packet: packet.send_time)
