"""Sends IKE_SA_INIT requests until it is killed. Run it in a test's network namespace.

Arguments: the gateway's address, a prefix whose addresses are all local, and one request in
hexadecimal. The first address sends 15,000 requests a second and returns every cookie. The others
send 1,000 in all and return none, like a spoofed source.
"""

import contextlib
import ipaddress
import itertools
import os
import socket
import struct
import sys
import time

HEADER_SIZE, NOTIFY_PAYLOAD_TYPE = 28, 41


def add_cookie(request: bytes, response: bytes) -> bytes:
    """Return request with the SPI and the notification of response."""
    body = request[16:17] + response[HEADER_SIZE + 1:] + request[HEADER_SIZE:]
    return response[:17] + request[17:24] + struct.pack("!I", HEADER_SIZE + len(body)) + body


def send_flood(gateway: tuple[str, int], sources: list[str], request: bytes) -> None:
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind((sources[0], 0))
    next_time = time.monotonic()
    for source in itertools.cycle(sources[1:]):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_sender:
            other_sender.bind((source, 0))
            other_sender.sendto(os.urandom(8) + request[8:], gateway)
        for _ in range(15):
            sender.sendto(os.urandom(8) + request[8:], gateway)
            with contextlib.suppress(BlockingIOError):
                response = sender.recv(2000, socket.MSG_DONTWAIT)
                if response[16] == NOTIFY_PAYLOAD_TYPE:
                    sender.sendto(add_cookie(request, response), gateway)
        next_time += 0.001
        time.sleep(max(0, next_time - time.monotonic()))


if __name__ == "__main__":
    send_flood((sys.argv[1], 500), [str(host) for host in ipaddress.ip_network(sys.argv[2])],
               bytes.fromhex(sys.argv[3]))
