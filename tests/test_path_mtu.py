"""A kernel router with a small MTU lies between the gateway and the device."""

import contextlib
import select
from pathlib import Path

import pytest
from scapy.layers.inet import ICMP, IP, UDP

from harness.cluster import CLOUD_HOST, OFFICE_HOST
from harness.namespace import NetworkNamespace
from harness.routed_site import DEVICE_SUBNET, RoutedSite
from harness.scapy_endpoints import build_udp_packet

pytestmark = pytest.mark.interop

PATH_MTU = 1400
LARGE_PACKET = bytes(IP(src=CLOUD_HOST, dst=OFFICE_HOST, flags="DF") / UDP() / bytes(PATH_MTU - 28))
RETRANSMISSION_SECONDS, MAX_TRANSMISSION_COUNT = 1, 4


class SmallMtuSite(RoutedSite):
    """The namespace of the VTEP is the router, and outside becomes that of the device."""

    def insert_router(self, resources: contextlib.ExitStack) -> None:
        router, router_address = self.outside, self.make_address(DEVICE_SUBNET, 1)
        self.outside = resources.enter_context(contextlib.closing(NetworkNamespace()))
        router.add_veth_pair("lan0", self.outside, "lan0")
        suffix = "/64 nodad" if ":" in router_address else "/24"
        router.run_commands(f"ip address delete {self.device_address} dev lo",
                            "sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        for namespace, address in ((router, router_address), (self.outside, self.device_address)):
            namespace.run_commands(f"ip address add {address}{suffix} dev lan0",
                                   f"ip link set lan0 mtu {PATH_MTU} up")
        self.outside.run_commands(f"ip route add default via {router_address}")

    def replace_tunnel(self) -> None:
        self.cluster.run_json("tunnel delete acme/office")
        self._tunnel = self.create_tunnel("acme/office")

    def check_large_packet(self) -> None:
        """Require its delivery or an ICMP error. The one that the router reports is lost."""
        for _ in range(MAX_TRANSMISSION_COUNT):
            self.vtep.send_packet(LARGE_PACKET)
            readable, _, _ = select.select([self.vtep_socket, self.peer.esp_socket], [], [],
                                           RETRANSMISSION_SECONDS)
            if self.vtep_socket in readable:
                assert 0 < IP(self.vtep.receive_packet())[ICMP].nexthopmtu < PATH_MTU
                return
            if readable:
                assert self.peer.receive_packet() == LARGE_PACKET
                return
        pytest.fail(f"{MAX_TRANSMISSION_COUNT} packets were lost without an ICMP error")


def test_packets_without_df_cross_a_path_without_icmp(tmp_path: Path, data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, data_path=data_path, raw_esp="on")
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.insert_router(resources)
        for uses_raw_esp in (True, False):
            site.replace_tunnel()
            site.connect_peer(uses_raw_esp)
            with site.block_relay() if data_path == "direct" else contextlib.nullcontext():
                for size in range(1330, 1439):
                    # Its outer packet has DF too, so the router drops it.
                    site.vtep.send_packet(LARGE_PACKET)
                    packet = build_udp_packet(CLOUD_HOST, OFFICE_HOST, bytes(size - 28))
                    site.vtep.send_packet(packet)
                    assert site.peer.receive_packet() == packet, f"{size=}"


@pytest.mark.parametrize("outer_version", [4, 6])
def test_node_without_the_path_mtu_causes_no_lasting_loss(tmp_path: Path, data_path: str,
                                                          outer_version: int) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, outer_version, data_path=data_path, raw_esp="on")
        site.insert_router(resources)
        # The second tunnel of each pair is like the target of a move after a rekey: its node has
        # reports only for other SPIs, while the front end's kernel may know the path MTU.
        for uses_raw_esp in (True, True, False, False):
            site.replace_tunnel()
            site.connect_peer(uses_raw_esp)
            site.check_round_trip()
            site.check_large_packet()
