"""A fixed delay on a route, for kernels without netem."""

import collections
import contextlib
import fcntl
import os
import select
import socket
import struct
import time
from collections.abc import Iterator

from harness.flood import run_in_child_process
from harness.namespace import NetworkNamespace

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DEVICE_NAME = "delay0"


@contextlib.contextmanager
def delay_route(namespace: NetworkNamespace, interface: str, destination: str, source: str,
                delay_seconds: float) -> Iterator[None]:
    """Delay the IPv4 packets that namespace sends to destination, a neighbor on interface."""
    device = namespace.call_function(lambda: os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
    output = namespace.call_function(
        lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))

    def forward_packets() -> None:
        queue: collections.deque[tuple[float, bytes]] = collections.deque()
        while True:
            while queue and queue[0][0] <= time.monotonic():
                output.sendto(queue.popleft()[1], (destination, 0))
            try:
                queue.append((time.monotonic() + delay_seconds, os.read(device, 65535)))
            except BlockingIOError:
                timeout = max(0.0, queue[0][0] - time.monotonic()) if queue else None
                select.select([device], [], [], timeout)

    with open(device, "rb"), output:
        fcntl.ioctl(device, TUNSETIFF,
                    struct.pack("16sH22x", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
        output.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
        namespace.run_commands(f"sysctl net.ipv6.conf.{DEVICE_NAME}.disable_ipv6=1",
                               f"ip link set {DEVICE_NAME} txqueuelen 10000 up",
                               f"sysctl net.ipv4.conf.{interface}.rp_filter=2",
                               f"ip route add {destination} dev {DEVICE_NAME} src {source}")
        with run_in_child_process(forward_packets):
            yield
