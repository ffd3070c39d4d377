"""A kernel router with a small MTU lies between the gateway and the device or the VTEP."""

import contextlib
import json
import os
import select
import socket
from pathlib import Path

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.vxlan import VXLAN

from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, ROUTER_MAC
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, run_command, wait_until
from harness.routed_site import DEVICE_SUBNET, VTEP_SUBNET, WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import ScapyVtep, build_udp_packet, reassemble_packet

pytestmark = pytest.mark.interop

PATH_MTU = 1400
VXLAN_INNER_MTU = PATH_MTU - 50
REMOTE_SUBNET = 4
MIN_IPV4_MTU = 68
LARGE_PACKET = bytes(IP(src=CLOUD_HOST, dst=OFFICE_HOST, flags="DF") / UDP() / bytes(PATH_MTU - 28))
RETRANSMISSION_SECONDS, MAX_TRANSMISSION_COUNT = 1, 4


def make_inbound_packet(size: int, has_df: bool) -> bytes:
    header = IP(src=OFFICE_HOST, dst=CLOUD_HOST, flags="DF" * has_df)
    return bytes(header / UDP(sport=40000, dport=40001) / os.urandom(size - 28))


def read_kernel_counter(namespace: NetworkNamespace, name: str) -> int:
    command = f"nstat --json --ignore --noupdate --zeros {name}"
    output = run_command(namespace.command_prefix + command.split()).stdout
    return int(json.loads(output)["kernel"][name])


class SmallMtuSite(RoutedSite):
    """The namespace of the VTEP is the router, and outside becomes that of the device."""

    def insert_router(self, resources: contextlib.ExitStack) -> None:
        router, router_address = self.outside, self.make_address(DEVICE_SUBNET, 1)
        self.outside = resources.enter_context(contextlib.closing(NetworkNamespace()))
        router.run_commands(f"ip address delete {self.device_address} dev lo")
        self._add_small_link(router, router_address, self.device_address)

    def move_vtep_behind_router(self, resources: contextlib.ExitStack) -> None:
        """Call it after connect_peer(), because outside becomes the namespace of the VTEP."""
        router = self.outside
        router_address, vtep_address = (self.make_address(REMOTE_SUBNET, host) for host in (1, 2))
        self.outside = resources.enter_context(contextlib.closing(NetworkNamespace()))
        self._add_small_link(router, router_address, vtep_address)
        self.gateway.run_commands(
            f"ip route add {vtep_address} via {self.make_address(VTEP_SUBNET, 2)}")
        self.cluster.run_json("network add-route acme/prod", prefix=CLOUD_PREFIX, vtep=vtep_address,
                              router_mac=ROUTER_MAC)
        self.vtep_socket = self.open_socket(vtep_address, 4789)
        self.vtep = ScapyVtep(self.vtep_socket, self.cluster.run_json("network show acme/prod"))

    def _add_small_link(self, router: NetworkNamespace, router_address: str,
                        outside_address: str) -> None:
        router.add_veth_pair("lan0", self.outside, "lan0")
        suffix = "/64 nodad" if ":" in router_address else "/24"
        router.run_commands("sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        for namespace, address in ((router, router_address), (self.outside, outside_address)):
            namespace.run_commands(f"ip address add {address}{suffix} dev lan0",
                                   f"ip link set lan0 mtu {PATH_MTU} up")
        self.outside.run_commands(f"ip route add default via {router_address}")

    def lower_vtep_link_mtu(self, data_path: str) -> None:
        if data_path == "direct":
            self.cluster.run_on_node_machines(f"ip link set edge0 mtu {PATH_MTU}")
        self.gateway.run_commands(f"ip link set vtep0 mtu {PATH_MTU}")
        self.wait_for_delivery(TIMEOUT_SECONDS)

    def count_outer_fragments(self) -> int:
        return read_kernel_counter(self.outside, "IpReasmReqds")

    def forge_vtep_mtu_error(self, gateway_subnet: int, mtu: int) -> None:
        """Send it from the device's address to the gateway's in gateway_subnet."""
        quote = (IP(src=self.make_address(VTEP_SUBNET, 1), dst=self.make_address(VTEP_SUBNET, 2))
                 / UDP(sport=4789, dport=4789) / VXLAN(flags="Instance"))
        previous_count = read_kernel_counter(self.gateway, "IcmpInDestUnreachs")
        self.open_socket(self.device_address, 0, socket.IPPROTO_ICMP).sendto(
            bytes(ICMP(type="dest-unreach", code="fragmentation-needed", nexthopmtu=mtu) / quote),
            (self.make_address(gateway_subnet, 1), 0))
        wait_until(lambda: read_kernel_counter(self.gateway, "IcmpInDestUnreachs") > previous_count,
                   "the gateway receives the error")

    def check_inner_fragments(self, packet: bytes) -> None:
        assert reassemble_packet(self.vtep, VXLAN_INNER_MTU) == packet

    def check_vtep_mtu_discovery(self) -> None:
        """Require an ICMP error for a large packet with DF, and the delivery of one that fits."""
        self.peer.send_packet(make_inbound_packet(VXLAN_INNER_MTU + 1, has_df=True))
        assert IP(self.peer.receive_packet())[ICMP].nexthopmtu == VXLAN_INNER_MTU
        packet = make_inbound_packet(VXLAN_INNER_MTU, has_df=True)
        self.peer.send_packet(packet)
        assert self.vtep.receive_packet() == packet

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


@pytest.mark.parametrize("outer_version", [4, 6])
def test_packet_above_the_path_mtu_to_a_vtep_causes_no_lasting_loss(
        tmp_path: Path, data_path: str, outer_version: int) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, outer_version, data_path=data_path)
        site.connect_peer()
        site.move_vtep_behind_router(resources)
        site.wait_for_delivery(TIMEOUT_SECONDS)
        packet = make_inbound_packet(VXLAN_INNER_MTU + 18, has_df=outer_version == 6)

        def probe_vtep() -> bool:
            """The packets that the router reports are lost."""
            site.peer.send_packet(packet)
            return bool(select.select([site.vtep_socket], [], [], RETRANSMISSION_SECONDS)[0])

        wait_until(probe_vtep, "the VTEP receives the large packet")
        if outer_version == 6:
            assert site.vtep.receive_packet() == packet
        else:
            site.check_inner_fragments(packet)
            site.check_vtep_mtu_discovery()
            assert site.count_outer_fragments() == 0


@pytest.mark.xfail(reason="the gateway does not probe the path MTU", raises=pytest.fail.Exception,
                   strict=True)
def test_packet_with_df_is_not_lost_on_a_path_without_icmp(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.insert_router(resources)
        site.connect_peer()
        site.check_round_trip()

        site.check_large_packet()


@pytest.mark.parametrize("has_first_packet_df", [False, True])
def test_vtep_need_not_reassemble_vxlan_over_ipv4(tmp_path: Path, data_path: str,
                                                  has_first_packet_df: bool) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, data_path=data_path)
        site.connect_peer()
        site.lower_vtep_link_mtu(data_path)

        if has_first_packet_df:
            site.check_vtep_mtu_discovery()
        packets = [make_inbound_packet(VXLAN_INNER_MTU + excess_size, has_df=False)
                   for excess_size in (18, 18, 0, 1)]
        for packet in packets:
            site.peer.send_packet(packet)
        for packet in packets:
            site.check_inner_fragments(packet)
        site.check_vtep_mtu_discovery()

        assert site.count_outer_fragments() == 0


def test_error_with_a_tiny_mtu_causes_no_silent_loss(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.connect_peer()

        site.forge_vtep_mtu_error(WAN_SUBNET, MIN_IPV4_MTU)

        for _ in range(3):
            packet = make_inbound_packet(1000, has_df=False)
            site.peer.send_packet(packet)
            site.check_inner_fragments(packet)
        assert site.count_outer_fragments() == 0


@pytest.mark.xfail(reason="the relay's kernel accepts any ICMP error", raises=AssertionError,
                   strict=True)
def test_error_to_the_public_address_keeps_the_mtu_of_a_vtep(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.connect_peer()
        site.forge_vtep_mtu_error(WAN_SUBNET, mtu=576)
        packet = make_inbound_packet(1000, has_df=False)

        site.peer.send_packet(packet)

        assert site.vtep.receive_packet() == packet


@pytest.mark.xfail(reason="VXLAN over IPv4 has DF", raises=AssertionError, strict=True)
def test_packet_without_df_reaches_a_vtep_on_a_path_without_icmp(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.connect_peer()
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.move_vtep_behind_router(resources)
        site.wait_for_delivery(TIMEOUT_SECONDS)

        site.peer.send_packet(make_inbound_packet(VXLAN_INNER_MTU + 1, has_df=False))

        assert select.select([site.vtep_socket], [], [], RETRANSMISSION_SECONDS)[0]


@pytest.mark.xfail(reason="a worker learns a VTEP's MTU only from a packet that exceeds it",
                   raises=AssertionError, strict=True)
def test_first_tcp_connection_has_an_mss_that_fits_the_vtep(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.connect_peer()
        site.lower_vtep_link_mtu("relay")

        site.vtep.send_packet(bytes(IP(src=CLOUD_HOST, dst=OFFICE_HOST)
                                    / TCP(flags="S", options=[("MSS", 1460)])))

        assert dict(IP(site.peer.receive_packet())[TCP].options)["MSS"] <= VXLAN_INNER_MTU - 40
