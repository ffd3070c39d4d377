"""Numbered datagrams between all offices and VMs of a RoutedNetwork."""

import contextlib
import itertools
import socket
import struct
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.namespace import NetworkNamespace
from harness.routed_network import VM_ADDRESSES, RoutedNetwork

PORT = 7000
IP_PKTINFO = 8
ROUND_INTERVAL_SECONDS = 0.004
VMS = "vms"  # Stands for the VM of each round.

Flow = tuple[str, str]


class TenantTraffic:
    """In round N, each office exchanges datagram N with each other office, and with one VM."""

    def __init__(self, network: RoutedNetwork, resources: contextlib.ExitStack) -> None:
        def open_socket(namespace: NetworkNamespace) -> socket.socket:
            result = resources.enter_context(namespace.open_udp_socket())
            result.bind(("", PORT))
            return result

        self._offices = {host: open_socket(office.namespace)
                         for host, office in network.offices.items()}
        self._hypervisors = [open_socket(namespace) for namespace in network.hypervisors]
        self.flows: list[Flow] = [(source, destination) for source, destination
                                  in itertools.permutations([*self._offices, VMS], 2)]
        self.round_count = 0
        self.received_rounds: dict[Flow, list[int]] = defaultdict(list)

    @contextlib.contextmanager
    def send_rounds(self) -> Iterator[None]:
        stop_event = threading.Event()

        def send_until_stopped() -> None:
            while not stop_event.wait(ROUND_INTERVAL_SECONDS):
                self._send_round()
                self.receive_datagrams()

        with ThreadPoolExecutor(max_workers=1) as executor:
            sender = executor.submit(send_until_stopped)
            try:
                yield
            finally:
                stop_event.set()
                sender.result()

    def receive_datagrams(self) -> None:
        for receiver in (*self._offices.values(), *self._hypervisors):
            with contextlib.suppress(BlockingIOError):
                while payload := receiver.recv(2000, socket.MSG_DONTWAIT):
                    source, destination, number = payload.decode().split()
                    self.received_rounds[source, destination].append(int(number))

    def has_every_flow_reached(self, round_number: int) -> bool:
        return all(max(self.received_rounds[flow], default=-1) >= round_number
                   for flow in self.flows)

    def list_duplicates(self) -> list[tuple[Flow, int]]:
        return [(flow, number) for flow in self.flows
                for number, count in Counter(self.received_rounds[flow]).items() if count > 1]

    def _send_round(self) -> None:
        vm_index = self.round_count % len(VM_ADDRESSES)
        senders = {**self._offices, VMS: self._hypervisors[vm_index % 3]}
        for index, flow in enumerate(self.flows):
            source, destination = (VM_ADDRESSES[vm_index] if end == VMS else end for end in flow)
            payload = f"{flow[0]} {flow[1]} {self.round_count}".ljust(
                50 + 70 * index + self.round_count % 100)
            packet_info = struct.pack("i4s4x", 0, socket.inet_aton(source))
            senders[flow[0]].sendmsg([payload.encode()],
                                     [(socket.IPPROTO_IP, IP_PKTINFO, packet_info)], 0,
                                     (destination, PORT))
        self.round_count += 1
