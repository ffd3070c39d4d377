"""Continuous ping and iperf3 between the hosts of a NamespaceSite."""

import itertools
import re
import socket

from harness.cluster import CLOUD_HOST, OFFICE_HOST
from harness.namespace import NetworkNamespace
from harness.namespace_site import NamespaceSite
from harness.process import run_in_background, wait_until

PING_REPLY_PATTERN = re.compile(r"^\[([\d.]+)\] \d+ bytes from .* icmp_seq=(\d+) ", re.MULTILINE)
MIN_DATA_SEGMENT_SIZE = 100


class PingTraffic:
    """The replies of a `ping -D` whose output is the log named log_name."""

    def __init__(self, site: NamespaceSite, log_name: str) -> None:
        self._site = site
        self._log_name = log_name

    def start_ping(self, namespace: NetworkNamespace, arguments: str) -> None:
        self._start_program(namespace, self._log_name, f"ping -n -D {arguments}")

    def wait_for_replies(self) -> None:
        expected_count = len(self._read_ping_replies()) + 20
        wait_until(lambda: len(self._read_ping_replies()) >= expected_count,
                   f"{self._log_name} has new replies")

    def get_lost_ping_ratio(self) -> float:
        numbers = {number for _, number in self._read_ping_replies()}
        return 1 - len(numbers) / max(numbers)

    def get_duplicate_ping_count(self) -> int:
        numbers = [number for _, number in self._read_ping_replies()]
        return len(numbers) - len(set(numbers))

    def get_max_outage_seconds(self) -> float:
        times = (timestamp for timestamp, _ in self._read_ping_replies())
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def _read_ping_replies(self) -> list[tuple[float, int]]:
        replies = PING_REPLY_PATTERN.findall(self._read_log(self._log_name))
        return [(float(timestamp), int(number)) for timestamp, number in replies]

    def _read_log(self, name: str) -> str:
        return (self._site.directory / f"{name}.log").read_text()

    def _start_program(self, namespace: NetworkNamespace, name: str, command: str) -> None:
        self._site.resources.enter_context(run_in_background(
            namespace.command_prefix + command.split(), self._site.directory / f"{name}.log"))


class HostTraffic(PingTraffic):
    """200 pings a second, and a TCP connection with 5 Mbit/s in each direction."""

    def __init__(self, site: NamespaceSite) -> None:
        super().__init__(site, "ping")
        self._start_program(site.cloud, "iperf3-server", "iperf3 --server --forceflush")
        wait_until(lambda: "listening" in self._read_log("iperf3-server"), "iperf3 listens")
        self._start_program(site.office, "iperf3-client",
                            f"iperf3 --client {CLOUD_HOST} --bind {OFFICE_HOST} --bidir "
                            "--bitrate 5M --length 1300 --time 600 --forceflush")
        self.start_ping(site.office, f"-i 0.005 -I {OFFICE_HOST} {CLOUD_HOST}")
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        """Return when ping and both TCP connections have carried new packets."""
        first_packet_index = len(self._site.read_history().delivered_packets)
        first_reply_index = len(self._read_ping_replies())

        def has_progressed() -> bool:
            packets = self._site.read_history().delivered_packets[first_packet_index:]
            segments = [packet.payload for packet in packets
                        if packet.protocol == socket.IPPROTO_TCP]
            upload_count = sum(len(segment) > MIN_DATA_SEGMENT_SIZE for segment in segments)
            # The office acknowledges a new number only if the download reaches it.
            download_count = len({segment[8:12] for segment in segments})
            reply_count = len(self._read_ping_replies()) - first_reply_index
            return min(upload_count, download_count, reply_count) >= 20

        wait_until(has_progressed, "ping and iperf3 make progress")
