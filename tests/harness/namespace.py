"""Anonymous network namespaces, which disappear with the processes in them."""

import contextlib
import ctypes
import os
import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.process import Value, run_command

CLONE_NEWNET = 0x40000000


def _enter_new_namespace() -> int:
    """Move the calling thread to a new network namespace, and return its thread ID."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}; "
                      "run pytest as root, as `make test` does with sudo")
    return threading.get_native_id()


def _enter_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(f"setns: {os.strerror(ctypes.get_errno())}")


class NetworkNamespace:
    """A namespace that one thread of this process holds until close()."""

    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(max_workers=1)
        self._thread_id = self._thread.submit(_enter_new_namespace).result()
        self.path = f"/proc/{self._thread_id}/ns/net"
        self.command_prefix = ["nsenter", f"--net={self.path}"]
        self.run_commands("ip link set lo up")

    def close(self) -> None:
        self._thread.shutdown()

    def run_commands(self, *commands: str) -> None:
        for command in commands:
            run_command(self.command_prefix + command.split())

    def call_function(self, function: Callable[[], Value]) -> Value:
        """Return the result of function, whose sockets belong to this namespace."""
        return self._thread.submit(function).result()

    @contextlib.contextmanager
    def enter_with_calling_thread(self) -> Iterator[None]:
        with (open("/proc/thread-self/ns/net") as original,
              open(f"/proc/{self._thread_id}/ns/net") as target):
            _enter_namespace(target.fileno())
            try:
                yield
            finally:
                _enter_namespace(original.fileno())

    def open_udp_socket(self) -> socket.socket:
        return self.call_function(lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM))

    def add_link(self, interface: str, address: str, other: "NetworkNamespace",
                 other_address: str) -> None:
        """Connect two namespaces by a veth pair that has the same name in both."""
        self.add_veth_pair(interface, other, interface)
        self.configure_interface(interface, address)
        other.configure_interface(interface, other_address)

    def add_veth_pair(self, interface: str, other: "NetworkNamespace",
                      other_interface: str, queue_count: int = 2) -> None:
        queues = f"numrxqueues {queue_count} numtxqueues {queue_count}"
        self.run_commands(
            f"ip link add {interface} {queues} type veth peer name {other_interface} {queues} "
            f"netns {other._thread_id}")

    def configure_interface(self, interface: str, address: str) -> None:
        self.run_commands(f"ip address add {address}/24 dev {interface}",
                          f"ip link set {interface} up")

    def drop_outgoing_packets(self, nftables_match: str) -> None:
        self.run_commands("nft add table ip faults",
                          "nft add chain ip faults output { type filter hook output priority 0 ; }",
                          f"nft add rule ip faults output {nftables_match} drop")

    def stop_dropping_packets(self) -> None:
        self.run_commands("nft delete table ip faults")

    def disable_offloads(self, interface: str) -> None:
        """Make interface send what a wire would carry: single packets with complete checksums."""
        self.run_commands(f"ethtool -K {interface} tx off tso off tx-udp-segmentation off")
