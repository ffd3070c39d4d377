"""Floods of one datagram, each sent with GSO by a process of its own."""

import contextlib
import multiprocessing
import socket
import time
from collections.abc import Callable, Iterator

UDP_SEGMENT = 103
MAX_MESSAGE_SIZE, MAX_SEGMENT_COUNT = 65_000, 64
MAX_LAG_SECONDS = 0.02
FORK_CONTEXT = multiprocessing.get_context("fork")


@contextlib.contextmanager
def run_in_child_process(function: Callable[[], None]) -> Iterator[None]:
    """Run function, which must not return, until the context exits."""
    process = FORK_CONTEXT.Process(target=function)
    process.start()
    try:
        yield
        assert process.is_alive(), f"{function} exited with {process.exitcode}"
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def run_flood(sender: socket.socket, destination: tuple[str, int], datagram: bytes,
              packets_per_second: float) -> Iterator[Callable[[], float]]:
    """Yield a function that returns the packets per second sent so far."""
    run_length = min(MAX_SEGMENT_COUNT, MAX_MESSAGE_SIZE // len(datagram))
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(datagram))
    sent_count = FORK_CONTEXT.RawValue("Q")
    start_time = time.monotonic()

    def send_runs() -> None:
        message, send_time = datagram * run_length, start_time
        while True:
            sender.sendto(message, destination)
            sent_count.value += run_length
            current_time = time.monotonic()
            send_time = max(send_time + run_length / packets_per_second,
                            current_time - MAX_LAG_SECONDS)
            if send_time > current_time:
                time.sleep(send_time - current_time)

    with run_in_child_process(send_runs):
        yield lambda: float(sent_count.value) / (time.monotonic() - start_time)
