"""Open-loop traffic and replays for every tunnel, and the capture of both edge links."""

import heapq
import random
import socket
import struct
import threading
import time
from dataclasses import dataclass, field

from audit.peer import Peer
from audit.record import (CHANGING_HOST, ECHO, INBOUND, LABEL, LABEL_RANGE, OUTBOUND,
                          VXLAN_OVERHEAD, Record)
from audit.router import Router
from audit.sites import Site
from harness.bgp_daemons import DEVICE_INSIDE_ADDRESS, GATEWAY_INSIDE_ADDRESS
from harness.cluster import CLOUD_HOST, ROUTER_MAC, Resource
from harness.traffic_history import NON_ESP_MARKER

MIN_PACKET_SIZE, MAX_PACKET_SIZE = 40, 1400
TICK_SECONDS = 0.02
MAX_LAG_SECONDS = 0.1  # Catching up on more would exceed the commitments.
REPLAYING_TUNNELS_PER_TICK = 4
ICMP_ECHO_REPLY, ICMP_ECHO_REQUEST = 0, 8


@dataclass(frozen=True)
class Shape:
    packet_rate: float  # In each of directions.
    directions: tuple[int, ...] = (INBOUND, OUTBOUND)
    run_length: int = 1
    max_size: int = MAX_PACKET_SIZE

    def compute_commitment(self) -> dict[str, int]:
        packet_rate = (int(max(2, len(self.directions)) * self.packet_rate)
                       + 10 * self.run_length + 20)
        return {"committed_rate": 8 * self.max_size * packet_rate,
                "committed_packet_rate": packet_rate}


def sample_shapes(generator: random.Random, count: int) -> list[Shape]:
    """Return one fast tunnel, and a mix of idle, slow, one-way, bursty and ordinary ones."""
    def sample_shape(index: int) -> Shape:
        one_direction = (generator.choice((INBOUND, OUTBOUND)),)
        rate = min(15 * generator.paretovariate(1.5), 150)
        return [Shape(0, ()), Shape(1, one_direction), Shape(rate, one_direction),
                Shape(rate + 40, run_length=generator.randint(2, 44)),
                Shape(rate, max_size=100), Shape(rate)][index % 6]

    return [Shape(600, max_size=200), *map(sample_shape, range(count - 1))]


@dataclass
class Flow:
    shape: Shape
    peer: Peer
    vxlan_header: bytes
    transit_host: str = ""
    router: Router | None = None
    delivered_esp: list[bytes] = field(default_factory=list)


def _insert_checksum(data: bytes, offset: int) -> bytes:
    checksum = -int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF
    return data[:offset] + checksum.to_bytes(2, "big") + data[offset + 2:]


def _build_ip_packet(source: str, destination: str, protocol: int, payload: bytes) -> bytes:
    header = struct.pack("!BxH4xBB2x4s4s", 0x45, 20 + len(payload), 64, protocol,
                         socket.inet_aton(source), socket.inet_aton(destination))
    return _insert_checksum(header, 10) + payload


def build_packet(source: str, destination: str, payload: bytes) -> bytes:
    return _build_ip_packet(source, destination, socket.IPPROTO_UDP,
                            struct.pack("!HHH2x", 40000, 40001, 8 + len(payload)) + payload)


def build_echo_packet(source: str, destination: str, icmp_type: int, payload: bytes) -> bytes:
    return _build_ip_packet(source, destination, socket.IPPROTO_ICMP,
                            _insert_checksum(struct.pack("!B3xHH", icmp_type, 1, 2) + payload, 2))


def build_vxlan_header(network: Resource) -> bytes:
    addresses = bytes.fromhex((network["gateway_mac"] + ROUTER_MAC).replace(":", ""))
    return struct.pack("!B3xI12sH", 0x08, network["vni"] << 8, addresses, 0x0800)


class TrafficGenerator:
    def __init__(self, site: Site, record: Record, generator: random.Random) -> None:
        self.flows: list[Flow] = []
        self._site = site
        self._record = record
        self.lock = threading.Lock()  # It protects the peers.
        self._random = generator
        self._packet_count = 0
        self._undelivered_esp: dict[bytes, tuple[Flow, bytes]] = {}
        self._probe_event = threading.Event()
        self._replay_socket = site.resources.enter_context(site.open_device_socket())

    def request_probes(self) -> None:
        """Make every tunnel send a packet each way. Thread-safe."""
        self._probe_event.set()

    def run_until(self, stop_event: threading.Event) -> None:
        arrivals = sorted((time.time() + self._random.random(), index, direction)
                          for index, flow in enumerate(self.flows)
                          for direction in flow.shape.directions)
        tick_time = time.time()
        while not stop_event.wait(0.001):
            with self.lock:
                current_time = time.time()
                while arrivals[0][0] < current_time:
                    due_time, index, direction = arrivals[0]
                    shape = self.flows[index].shape
                    for _ in range(shape.run_length):
                        self._send_packet(index, direction)
                    gap = self._random.uniform(0.2, 1.8) * shape.run_length / shape.packet_rate
                    due_time = max(due_time, current_time - MAX_LAG_SECONDS)
                    heapq.heapreplace(arrivals, (due_time + gap, index, direction))
                while tick_time < current_time:
                    tick_time = max(tick_time, current_time - MAX_LAG_SECONDS) + TICK_SECONDS
                    self._run_tick()
                self._send_bgp_segments()
                self.read_captures()

    def read_captures(self) -> None:
        wan_datagrams, vxlan_datagrams = self._site.read_captures()
        flows = {tunnel.peer_port: flow for flow, tunnel in zip(self.flows, self._record.tunnels)}
        for datagram in wan_datagrams:
            self._record.wan_datagrams.append(datagram)
            if not datagram.is_from_gateway or not (flow := flows.get(datagram.destination_port)):
                continue
            if datagram.payload.startswith(NON_ESP_MARKER):
                flow.peer.handle_message(datagram.payload[len(NON_ESP_MARKER):])
            elif flow.transit_host:
                self._record_delivery(flow.peer.decrypt_packet(datagram.payload) or b"")
            elif (flow.router and (packet := flow.peer.decrypt_packet(datagram.payload))
                  and packet[9] == socket.IPPROTO_TCP):
                flow.router.write_packet(packet)
        for datagram in vxlan_datagrams:
            self._record.vxlan_datagrams.append(datagram)
            self._record_delivery(datagram.payload[VXLAN_OVERHEAD:])

    def _send_bgp_segments(self) -> None:
        for flow in self.flows:
            for packet in flow.router.read_packets() if flow.router else ():
                flow.peer.socket.send(flow.peer.encrypt_packet(packet))

    def _record_delivery(self, packet: bytes) -> None:
        if entry := self._undelivered_esp.pop(packet[LABEL_RANGE], None):
            entry[0].delivered_esp.append(entry[1])

    def _run_tick(self) -> None:
        for flow in self.flows:
            flow.peer.send_due_request()
        for flow in self._random.sample(self.flows, REPLAYING_TUNNELS_PER_TICK):
            self._send_replays(flow)
        if self._probe_event.is_set():
            self._probe_event.clear()
            for index in range(len(self.flows)):
                self._send_packet(index, INBOUND)
                self._send_packet(index, OUTBOUND)

    def _send_replays(self, flow: Flow) -> None:
        """Only delivered packets are replayed, so that a replay cannot conceal a loss."""
        if not (packets := flow.delivered_esp):
            return
        for packet in (packets[-1], self._random.choice(packets[-64:]),
                       self._random.choice(packets)):
            self._random.choice((flow.peer.socket, self._replay_socket)).send(packet)

    def _send_packet(self, index: int, direction: int) -> None:
        flow = self.flows[index]
        host = flow.peer.host
        if flow.router:
            if len(flow.router.record.changes) < 2:  # The gateway may not have its route yet.
                return
            host = self._random.choice((host, CHANGING_HOST))
        self._packet_count += 1
        label = LABEL.pack(index, direction, self._packet_count)
        size = self._random.choice((MIN_PACKET_SIZE, flow.shape.max_size,
                                    self._random.randint(MIN_PACKET_SIZE, flow.shape.max_size)))
        payload = label + self._random.randbytes(size - LABEL_RANGE.stop)
        if direction == OUTBOUND:
            packet = build_packet(CLOUD_HOST, host, payload)
            self._site.send_vxlan(flow.vxlan_header + packet)
            return
        if direction == ECHO:
            packet = build_echo_packet(DEVICE_INSIDE_ADDRESS, GATEWAY_INSIDE_ADDRESS,
                                       ICMP_ECHO_REQUEST, payload)
        else:
            destination = CLOUD_HOST if direction == INBOUND else flow.transit_host
            packet = build_packet(host, destination, payload)
        esp_packet = flow.peer.encrypt_packet(packet)
        self._undelivered_esp[label] = (flow, esp_packet)
        flow.peer.socket.send(esp_packet)
