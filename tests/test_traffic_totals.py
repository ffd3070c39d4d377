"""A tunnel's totals against the packets that its two ends have exchanged."""

import os
import signal

from harness.api import CheckedConnection
from harness.cluster import CLOUD_HOST, OFFICE_HOST, Cluster
from harness.loopback_site import LoopbackSite
from harness.process import wait_until
from harness.scapy_endpoints import build_udp_packet

PAYLOAD_SIZE = 100
PACKET_SIZE = 128
FIELDS = ("inbound_packets", "inbound_bytes", "outbound_packets", "outbound_bytes")


class TotalsChecker:
    """Sends traffic, and requires that no read shows more than was sent or less than any before."""

    def __init__(self, cluster: Cluster, site: LoopbackSite) -> None:
        self.connections = {
            f"controller-{index + 1}": CheckedConnection(cluster, controller_index=index)
            for index in range(3)}
        self._site = site
        self._path = f"/v1/tenants/{site.tunnel['tenant']}/tunnels/office"
        self._round_count = 0
        self._previous_totals = [0] * (len(FIELDS) + 1)

    def send_rounds(self, count: int) -> None:
        """A round is two inbound packets, one outbound packet and one replay."""
        packet = build_udp_packet(OFFICE_HOST, CLOUD_HOST, bytes(PAYLOAD_SIZE))
        for _ in range(count):
            for esp_packet in [self._site.peer.encrypt_packet(packet)] * 2:
                self._site.peer.esp_socket.send(esp_packet)
            assert self._site.vtep.receive_packet() == packet
            self._site.check_round_trip(PAYLOAD_SIZE)
        self._round_count += count

    def wait_until_exact(self) -> None:
        wait_until(lambda: all([self._is_exact(api) for api in self.connections.values()]),
                   "every controller has the exact totals")

    def _is_exact(self, connection: CheckedConnection) -> bool:
        tunnel = connection.call_api("GET", self._path)
        assert {drop["reason"] for drop in tunnel["drops"]} <= {"replayed"}
        totals = [*map(tunnel.get, FIELDS), sum(drop["packets"] for drop in tunnel["drops"])]
        expected_totals = [self._round_count * amount
                           for amount in (2, 2 * PACKET_SIZE, 1, PACKET_SIZE, 1)]
        for previous, current, expected in zip(self._previous_totals, totals, expected_totals):
            assert previous <= current <= expected, (self._previous_totals, totals)
        self._previous_totals = totals
        return totals == expected_totals


def test_totals_carry_across_moves_failover_and_takeover(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=6)
    with LoopbackSite(new_cluster) as site:
        show_command = f"tunnel show {site.tunnel_name}"
        checker = TotalsChecker(new_cluster, site)
        checker.wait_until_exact()

        for node in ("node-1", "node-2", "node-1", "node-3", "node-1"):
            checker.send_rounds(3)
            new_cluster.run_json(f"tunnel move {site.tunnel_name}", to=node)
        checker.wait_until_exact()

        new_cluster.signal_process("node-1", signal.SIGKILL)
        wait_until(lambda: str(new_cluster.run_json(show_command)["node"]) != "node-1",
                   "the tunnel has failed over")
        checker.send_rounds(3)
        checker.wait_until_exact()

        # The node learns that a report is stored 2 s later, and until then may send it again.
        scheduler = checker.connections["controller-1"].call_api("GET", "/v1/cluster")["scheduler"]
        checker.send_rounds(3)
        new_cluster.signal_process(scheduler, signal.SIGKILL)
        checker.connections.pop(scheduler).close()
        checker.send_rounds(3)
        checker.wait_until_exact()

        text = " ".join(new_cluster.run_text(show_command).split())
        assert "inbound_packets: 48" in text and "drops: packets 24, reason replayed" in text


def test_drained_node_has_no_unstored_counts(new_cluster: Cluster) -> None:
    new_cluster.run_json("cluster up", nodes=7)
    with LoopbackSite(new_cluster) as site:
        checker = TotalsChecker(new_cluster, site)
        api = checker.connections["controller-1"]
        for _ in range(3):
            node = new_cluster.run_json(f"tunnel show {site.tunnel_name}")["node"]
            pid = new_cluster.list_processes()[node]["pid"]
            checker.send_rounds(3)

            api.call_api("POST", "/v1/nodes/drain", {"nodes": [node]})
            wait_until(lambda: bool(api.call_api("GET", f"/v1/nodes/{node}")["is_drained"]),
                       "the node is drained")
            os.kill(pid, signal.SIGKILL)

            checker.wait_until_exact()
