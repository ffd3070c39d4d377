"""The traffic that passes a tenant's peak_rate."""

import select
import time
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, manage_cluster
from harness.loopback_site import LoopbackSite
from harness.scapy_endpoints import build_udp_packet

PEAK_RATE = 25_000
PACKET = build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(972))


def measure_bit_rate(site: LoopbackSite, packet_count: int) -> float:
    """Send about 40 packets a second to the device, and return the rate that arrives."""
    received_count = 0
    start_time = time.monotonic()
    for _ in range(packet_count):
        site.vtep.send_packet(PACKET)
        time.sleep(0.025)
        while select.select([site.peer.socket], [], [], 0)[0]:
            received_count += len(site.peer.socket.recv(2000)) > len(PACKET)
    return 8 * len(PACKET) * received_count / (time.monotonic() - start_time)


@pytest.mark.acceptance
def test_steady_traffic_stays_within_a_small_peak_rate(tmp_path: Path) -> None:
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_json("cluster up")
        with LoopbackSite(cluster) as site:
            cluster.run_json(f"tunnel update {site.tunnel_name}", committed_rate="16kbit",
                             committed_packet_rate=2)
            cluster.run_json(f"tenant update {site.tunnel['tenant']}", peak_rate=PEAK_RATE)
            measure_bit_rate(site, 120)  # Spends the burst.

            assert measure_bit_rate(site, 500) < 1.1 * PEAK_RATE
