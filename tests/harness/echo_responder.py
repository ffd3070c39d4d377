"""A UDP echo service (RFC 862), which answers the probes of front ends and nodes."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Iterator

from harness.namespace import NetworkNamespace

ECHO_PORT = 7


class _EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        payload: bytes = self.request[0]
        server_socket: socket.socket = self.request[1]
        with contextlib.suppress(OSError):  # A test may drop the reply.
            server_socket.sendto(payload, self.client_address)


@contextlib.contextmanager
def serve_udp_echo(namespace: NetworkNamespace, address: str) -> Iterator[str]:
    """Yield the responder as an inventory names it."""
    with namespace.call_function(
            lambda: socketserver.UDPServer((address, ECHO_PORT), _EchoHandler)) as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.05}).start()
        try:
            yield f"{address}:{ECHO_PORT}"
        finally:
            server.shutdown()
