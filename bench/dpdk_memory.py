"""ipsec-secgw without a network: it reads the generator's packets from memory in a loop.

Its output is discarded, so this is the one figure that rests on a gateway's own counter.
"""

import time

from bench.accounting import CpuUsage, read_cpu_seconds
from bench.dpdk import DpdkGateway
from bench.gateway import Tunnel
from bench.measurement import Measurement, TrafficSession
from bench.testbed import Testbed
from harness.process import run_in_background, wait_until

# Of each direction. More would add cache misses that a card's short ring does not cause.
CAPTURED_PACKET_COUNT = 2048
CAPTURE_PACKET_RATE = 20_000


class PacketRecorder(DpdkGateway):
    """Captures the first packets of each link, and forwards nothing."""

    def start_with_tunnels(self, tunnels: list[Tunnel]) -> None:
        self.tunnels = tunnels
        self.devices = []
        for port, interface in self.get_interfaces().items():
            path = self.testbed.directory / f"port-{port}.pcap"
            log_path = path.with_suffix(".log")
            self.testbed.resources.enter_context(run_in_background(
                [*self.testbed.gateway_prefix, "tcpdump", "-i", interface, "-Z", "root", "-w", path,
                 "-c", CAPTURED_PACKET_COUNT, "ip"], log_path))
            wait_until(lambda: "listening" in log_path.read_text(), "tcpdump has started")
            self.devices.append(f"net_pcap{port},rx_pcap={path},infinite_rx=1")


def measure_from_memory(testbed: Testbed, seed: int) -> Measurement:
    seconds = testbed.case.seconds
    gateway = PacketRecorder(testbed)
    TrafficSession(gateway, seed).run_trial(CAPTURE_PACKET_RATE, seconds=1.5)
    gateway.start_process(gateway.tunnels, gateway.devices, "-t", "1", "-s", "32768")
    [pid] = gateway.process_roles

    def sample_counter(index: int) -> tuple[float, float, int]:
        counts = wait_until(lambda: gateway.read_sent_counts()[index:], "statistics are printed",
                            timeout=seconds + 30)
        return time.monotonic(), read_cpu_seconds(pid), counts[-1]

    elapsed_seconds, cpu_seconds, packet_count = (
        end - begin for begin, end in zip(sample_counter(0), sample_counter(seconds)))
    return Measurement(packet_count / elapsed_seconds,
                       CpuUsage({"ipsec-secgw": cpu_seconds / elapsed_seconds}))
