"""ESP and VXLAN against Scapy, tenant isolation, and the counters of dropped packets."""

import contextlib
import dataclasses
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster, manage_cluster, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.scapy_endpoints import ScapyPeer, build_udp_packet, open_loopback_socket

AUTHENTICATION_FAILED = 24
LONG_PAUSE_SECONDS = 1.5
CLUSTER_OPTIONS = {"gateway_address": "127.1.0.1", "vxlan_address": "127.1.0.2"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[Cluster]:
    with (contextlib.closing(NetworkNamespace()) as namespace,
          namespace.enter_with_calling_thread(),
          manage_cluster(tmp_path_factory.mktemp("shared") / "cluster") as managed_cluster):
        managed_cluster.run_json("cluster up", data_path=data_path, **CLUSTER_OPTIONS)
        yield managed_cluster


@pytest.mark.parametrize("uses_esn", [False, True])
@pytest.mark.parametrize("key_bits", [128, 256])
def test_scapy_and_gateway_decrypt_each_other(cluster: Cluster, key_bits: int,
                                              uses_esn: bool) -> None:
    with LoopbackSite(cluster, esp_key_bits=key_bits, uses_esn=uses_esn) as site:
        for payload_size in (0, 1, 2, 3, 500, 1372):
            site.check_round_trip(payload_size)
        assert cluster.run_json(f"tunnel show {site.tunnel_name}")["state"] == "up"


def test_tunnel_carries_ipv6(cluster: Cluster) -> None:
    with LoopbackSite(cluster, local_prefix="fd00:1::/64", remote_prefix="fd00:2::/64") as site:
        site.check_round_trip(office_host="fd00:1::1", cloud_host="fd00:2::1")


def test_replay_window_moves_with_its_gaps_across_esn_boundary(cluster: Cluster) -> None:
    with LoopbackSite(cluster, uses_esn=True) as site:
        def send_number(number: int) -> bytes:
            packet = build_udp_packet(OFFICE_HOST, CLOUD_HOST, str(number).encode())
            site.peer.send_packet(packet, number)
            return packet

        for number in (2**31, 2**32 - 2, 2**32 + 1):
            assert send_number(number) == site.vtep.receive_packet()

        cluster.run_json(f"tunnel move {site.tunnel_name}")

        send_number(2**32 - 2)
        send_number(2**32 + 1)
        for number in (2**32 - 1, 2**32 - 4000, 2**32 + 2):
            assert send_number(number) == site.vtep.receive_packet()


def test_invalid_packets_are_dropped_and_counted(cluster: Cluster) -> None:
    with LoopbackSite(cluster) as site:
        inner_packet = build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"valid")
        valid_packet = site.peer.encrypt_packet(inner_packet)
        site.peer.socket.send(valid_packet)
        assert site.vtep.receive_packet() == inner_packet
        invalid_packets = {
            "replayed": valid_packet,
            "authentication_failed": site.peer.encrypt_packet(inner_packet)[:-16] + bytes(16),
            "selector_mismatch": site.peer.encrypt_packet(
                build_udp_packet("10.9.0.1", CLOUD_HOST, b"foreign source")),
            "unknown_tunnel": b"\xff" * 4 + valid_packet[4:],
        }

        for reason, packet in invalid_packets.items():
            expected_count = cluster.get_drop_count(reason) + 1
            site.peer.socket.send(packet)
            site.check_round_trip()
            wait_until(lambda: cluster.get_drop_count(reason) == expected_count,
                       f"the counter {reason} is {expected_count}")


def test_tenants_with_equal_prefixes_and_peer_ids_are_isolated(cluster: Cluster) -> None:
    with LoopbackSite(cluster) as first_site, LoopbackSite(cluster) as second_site:
        for site in (first_site, second_site):
            cluster.run_json(f"tunnel move {site.tunnel_name}", to="node-1")
        for site in (first_site, second_site) * 3:
            site.check_round_trip()

        config = dataclasses.replace(second_site.config, psk=first_site.config.psk)
        with open_loopback_socket() as udp_socket:
            with pytest.raises(PermissionError, match=f"notify_type={AUTHENTICATION_FAILED}"):
                ScapyPeer(udp_socket, second_site.tunnel, config)
        second_site.check_round_trip()


def test_deleted_tunnel_does_not_reach_next_tenant(cluster: Cluster) -> None:
    with LoopbackSite(cluster) as old_site:
        cluster.run_json(f"tunnel delete {old_site.tunnel_name}")
        with LoopbackSite(cluster) as new_site:
            old_site.peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"stale"))
            old_site.vtep.send_packet(build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"stale"))
            new_site.check_round_trip()
            new_site.check_round_trip()


def test_drain_moves_tunnel_and_undrain_lets_it_return(cluster: Cluster) -> None:
    with LoopbackSite(cluster) as site:
        node = cluster.run_json(f"tunnel show {site.tunnel_name}")["node"]

        [drained_node] = cluster.run_json(f"node drain {node}")["nodes"]

        assert (drained_node["state"], drained_node["tunnel_count"]) == ("drained", 0)
        assert cluster.run_json(f"tunnel show {site.tunnel_name}")["node"] != node
        assert node in cluster.run_expecting_error(f"tunnel move {site.tunnel_name}", to=node)
        site.check_round_trip()

        cluster.run_json(f"node undrain {node}")
        wait_until(lambda: cluster.get_node_states()[node] == "active", f"{node} is active")
        assert cluster.run_json(f"tunnel move {site.tunnel_name}", to=node)["node"] == node
        site.check_round_trip()


@pytest.mark.failure_detection
def test_evicted_node_sends_no_stale_packet_when_it_resumes(
        tmp_path: Path, data_path: str, resources: contextlib.ExitStack) -> None:
    namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
    resources.enter_context(namespace.enter_with_calling_thread())
    cluster = resources.enter_context(manage_cluster(tmp_path / "cluster"))
    cluster.run_json("cluster up", data_path=data_path, **CLUSTER_OPTIONS)
    with LoopbackSite(cluster) as site:
        show_command = f"tunnel show {site.tunnel_name}"
        node = cluster.run_json(show_command)["node"]
        site.check_round_trip()
        cluster.signal_process(node, signal.SIGSTOP)
        time.sleep(0.05)
        stale_packet = build_udp_packet(CLOUD_HOST, OFFICE_HOST, b"stale")
        site.vtep.send_packet(stale_packet)
        wait_until(lambda: bool(cluster.run_json(show_command)["node"] != node), "it fails over")
        # A slow test may have sent it to the new node.
        site.peer.socket.settimeout(LONG_PAUSE_SECONDS)
        with contextlib.suppress(TimeoutError):
            site.peer.receive_packet()
        site.peer.socket.settimeout(TIMEOUT_SECONDS)

        cluster.signal_process(node, signal.SIGCONT)

        wait_until(lambda: cluster.get_node_states().get(node) == "active", f"{node} has rejoined")
        site.check_round_trip()


def test_every_process_exports_metrics(cluster: Cluster) -> None:
    for name, process in cluster.list_processes().items():
        prefix = "etcd_" if process["role"] == "store" else "ipsecgw_"
        assert any(series.startswith(prefix) for series in scrape_metrics(process)), name
