"""The traffic that passes a tenant's peak_rate."""

import dataclasses
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import (CLOUD_HOST, FRONTEND_CAPACITY_OPTIONS, OFFICE_HOST, Cluster,
                             make_tunnel_options, manage_cluster)
from harness.loopback_site import LoopbackSite
from harness.scapy_endpoints import ScapyPeer, build_udp_packet, open_loopback_socket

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


def count_lost_packets(site: LoopbackSite, flooding_peer: ScapyPeer,
                       has_started: threading.Event) -> int:
    """Send 1.2 Mbit/s from site.peer and 7.2 from flooding_peer. Return the loss of site.peer."""
    quiet_packet = build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"q" * 972)
    flood_packet = build_udp_packet("10.1.1.1", CLOUD_HOST, bytes(972))
    rounds = [(site.peer.encrypt_packet(quiet_packet),
               [flooding_peer.encrypt_packet(flood_packet) for _ in range(6)]) for _ in range(900)]
    received_count = 0

    def receive_until(deadline: float) -> None:
        nonlocal received_count
        while select.select([site.vtep.socket], [], [], max(0, deadline - time.monotonic()))[0]:
            received_count += site.vtep.socket.recv(2000).endswith(b"q")

    has_started.set()
    start_time = time.monotonic()
    for index, (quiet_datagram, flood_datagrams) in enumerate(rounds):
        receive_until(start_time + index / 150)
        site.peer.socket.send(quiet_datagram)
        for datagram in flood_datagrams:
            flooding_peer.socket.send(datagram)
    receive_until(time.monotonic() + 1)
    return len(rounds) - received_count


def move_from_stalled_node(cluster: Cluster, tunnel_name: str, source: str, target: str) -> None:
    cluster.signal_process(source, signal.SIGSTOP)
    timer = threading.Timer(0.5, cluster.signal_process, (source, signal.SIGCONT))
    timer.start()
    try:
        cluster.run_json(f"tunnel move {tunnel_name}", to=target)
    finally:
        timer.join()


@pytest.mark.acceptance
def test_quiet_tunnel_loses_nothing_in_a_move_from_a_stalled_node(tmp_path: Path) -> None:
    with manage_cluster(tmp_path / "cluster") as cluster:
        cluster.run_json("cluster up", nodes=3, controllers=1, frontends=1, failure_timeout="2s",
                         node_rate="1G", node_packet_rate="1M", **FRONTEND_CAPACITY_OPTIONS)
        with (LoopbackSite(cluster) as site, open_loopback_socket() as flood_socket,
              ThreadPoolExecutor(max_workers=1) as executor):
            tenant = site.tunnel["tenant"]
            (tmp_path / "psk").write_text(site.config.psk)
            tunnel = cluster.run_json(f"tunnel create {tenant}/flood", **make_tunnel_options(
                peer_id="flood.example", remote_prefix="10.1.1.0/24", psk_file=tmp_path / "psk",
                committed_rate="100kbit"))
            flooding_peer = ScapyPeer(flood_socket, tunnel, dataclasses.replace(
                site.config, local_id="flood.example", remote_id=tunnel["gateway_id"],
                local_prefix="10.1.1.0/24"))
            cluster.run_json(f"tunnel update {site.tunnel_name}", committed_rate="100kbit")
            cluster.run_json(f"tenant update {tenant}", committed_rate="3800kbit",
                             peak_rate="4mbit")
            cluster.run_json(f"tunnel move {site.tunnel_name}", to="node-1")
            cluster.run_json(f"tunnel move {tenant}/flood", to="node-3")
            has_started = threading.Event()
            sender = executor.submit(count_lost_packets, site, flooding_peer, has_started)
            assert has_started.wait(120)

            for source, target in [("node-1", "node-2"), ("node-2", "node-1")]:
                time.sleep(1.8)
                move_from_stalled_node(cluster, site.tunnel_name, source, target)

            if lost_count := sender.result():
                drops = cluster.run_json(f"tunnel show {site.tunnel_name}")["drops"]
                pytest.fail(f"lost {lost_count} packets, with the drops {drops}")
