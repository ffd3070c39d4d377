"""A node replaces its dead witnesses, and its tunnels keep their counters."""

import os
import re
import select
import signal

import pytest

from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster, Resource, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.scapy_endpoints import build_udp_packet
from harness.store import STORE_MEMBERS, kill_processes

PROBE_TIMEOUT_SECONDS = 0.2
LOSS_TIMEOUT_SECONDS = 10


def fetch_witness_names(node: Resource) -> set[str]:
    return {match[1] for series, value in scrape_metrics(node).items()
            if value > 0 and (match := re.match(r'ipsecgw_node_witness\{name="(.*?)"', series))}


def test_tunnel_fails_over_after_its_node_has_replaced_two_witnesses(new_cluster: Cluster) -> None:
    """Neither a controller nor the store runs."""
    cluster = new_cluster
    # With one front end, both directions switch to the standby together.
    cluster.run_json("cluster up", nodes=7, controllers=1, frontends=1)
    nodes = {name: process for name, process in cluster.list_processes().items()
             if process["role"] == "node"}
    with LoopbackSite(cluster) as site:
        def has_running_witnesses(node: Resource) -> bool:
            names = fetch_witness_names(node)
            return len(names) >= 2 and names <= nodes.keys()

        def probe_inbound_path() -> bool:
            site.peer.send_packet(probe_packet)
            return bool(select.select([site.vtep.socket], [], [], PROBE_TIMEOUT_SECONDS)[0])

        probe_packet, first_packet, last_packet = (
            build_udp_packet(OFFICE_HOST, CLOUD_HOST, payload)
            for payload in (b"probe", b"first", b"last"))
        site.check_round_trip()
        cluster.run_json("cluster wait")
        tunnel = cluster.run_json(f"tunnel show {site.tunnel_name}")
        owner, standby = tunnel["node"], tunnel["fallback_node"]
        wait_until(lambda: len(fetch_witness_names(nodes[owner])) == 3, f"{owner} has 3 witnesses")
        first_witnesses = sorted(fetch_witness_names(nodes[owner]) - {standby})
        kill_processes(cluster, "controller-1", *STORE_MEMBERS)
        for witness in first_witnesses[:2]:
            kill_processes(cluster, witness)
            del nodes[witness]
            wait_until(lambda: all(map(has_running_witnesses, nodes.values())),
                       f"every node has replaced {witness}")
        first_datagram = site.peer.encrypt_packet(first_packet)
        site.peer.esp_socket.send(first_datagram)
        assert site.vtep.receive_packet() == first_packet

        kill_processes(cluster, owner)

        wait_until(probe_inbound_path, f"{standby} has taken over")
        # Only the new witnesses know that first_datagram was delivered.
        site.peer.esp_socket.send(first_datagram)
        site.peer.send_packet(last_packet)
        while (packet := site.vtep.receive_packet()) != last_packet:
            assert packet == probe_packet
        site.check_round_trip()


@pytest.mark.xfail(reason="a witness set is retired only by a write quorum of that set",
                   raises=pytest.fail.Exception, strict=True)
def test_tunnel_keeps_its_child_sa_if_two_witnesses_die_at_once(new_cluster: Cluster) -> None:
    cluster = new_cluster
    cluster.run_json("cluster up", nodes=7, controllers=1, frontends=1)
    with LoopbackSite(cluster) as site:
        site.check_round_trip()
        cluster.run_json("cluster wait")
        tunnel = cluster.run_json(f"tunnel show {site.tunnel_name}")
        processes = cluster.list_processes()
        owner = processes[tunnel["node"]]
        wait_until(lambda: len(fetch_witness_names(owner)) == 3, "the owner has 3 witnesses")
        witnesses = sorted(fetch_witness_names(owner) - {tunnel["fallback_node"]})[:2]

        for witness in witnesses:  # A crash could be detected before the second one.
            os.kill(processes[witness]["pid"], signal.SIGSTOP)
        kill_processes(cluster, *witnesses)

        wait_until(lambda: len(fetch_witness_names(owner) - {*witnesses}) == 3,
                   f"the owner has replaced {witnesses}")
        # The device answers no rekey, so only its first child SA can carry a packet.
        site.peer.send_packet(build_udp_packet(OFFICE_HOST, CLOUD_HOST, b"probe"))
        if not select.select([site.vtep.socket], [], [], LOSS_TIMEOUT_SECONDS)[0]:
            pytest.fail("the child SA carries no packet")
