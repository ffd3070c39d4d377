"""A kernel router with a small MTU lies between the gateway and the device or the VTEP."""

import contextlib
import json
import os
import re
import select
import socket
import time
from pathlib import Path

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.vxlan import VXLAN

from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, ROUTER_MAC
from harness.namespace import NetworkNamespace
from harness.namespace_site import GATEWAY_ADDRESS, VXLAN_ADDRESS
from harness.office import Office, OfficeSite
from harness.process import TIMEOUT_SECONDS, run_command, wait_until
from harness.routed_site import DEVICE_SUBNET, VTEP_SUBNET, WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import ScapyVtep, build_udp_packet, reassemble_packet
from harness.timing import Timing
from harness.traffic_history import NAT_KEEPALIVE

pytestmark = pytest.mark.interop

PATH_MTU, PPPOE_MTU = 1400, 1492
VXLAN_OVERHEADS = {4: 50, 6: 70}  # By the IP version of the VTEP.
VXLAN_INNER_MTU = PATH_MTU - VXLAN_OVERHEADS[4]
REMOTE_SUBNET = 4
MIN_IPV4_MTU = 68
RETRANSMISSION_SECONDS, MAX_TRANSMISSION_COUNT = 1, 4


def make_outbound_packet(size: int = PATH_MTU) -> bytes:
    return bytes(IP(src=CLOUD_HOST, dst=OFFICE_HOST, flags="DF") / UDP() / bytes(size - 28))


def make_inbound_packet(size: int, has_df: bool) -> bytes:
    header = IP(src=OFFICE_HOST, dst=CLOUD_HOST, flags="DF" * has_df)
    return bytes(header / UDP(sport=40000, dport=40001) / os.urandom(size - 28))


def read_kernel_counter(namespace: NetworkNamespace, name: str) -> int:
    command = f"nstat --json --ignore --noupdate --zeros {name}"
    output = run_command(namespace.command_prefix + command.split()).stdout
    return int(json.loads(output)["kernel"][name])


class SmallMtuSite(RoutedSite):
    """The namespace of the VTEP is the router, and outside becomes that of the device."""

    def insert_router(self, resources: contextlib.ExitStack, mtu: int = PATH_MTU) -> None:
        router, router_address = self.outside, self.make_address(DEVICE_SUBNET, 1)
        self.outside = resources.enter_context(contextlib.closing(NetworkNamespace()))
        router.run_commands(f"ip address delete {self.device_address} dev lo")
        self._add_small_link(router, router_address, self.device_address, mtu)

    def move_vtep_behind_router(self, resources: contextlib.ExitStack) -> None:
        """Call it after connect_peer(), because outside becomes the namespace of the VTEP."""
        router = self.outside
        router_address, vtep_address = (self.make_address(REMOTE_SUBNET, host) for host in (1, 2))
        self.outside = resources.enter_context(contextlib.closing(NetworkNamespace()))
        self._add_small_link(router, router_address, vtep_address, PATH_MTU)
        self.gateway.run_commands(
            f"ip route add {vtep_address} via {self.make_address(VTEP_SUBNET, 2)}")
        self.cluster.run_json("network add-route acme/prod", prefix=CLOUD_PREFIX, vtep=vtep_address,
                              router_mac=ROUTER_MAC)
        self.vtep_socket = self.open_socket(vtep_address, 4789)
        self.vtep = ScapyVtep(self.vtep_socket, self.cluster.run_json("network show acme/prod"))

    def _add_small_link(self, router: NetworkNamespace, router_address: str,
                        outside_address: str, mtu: int) -> None:
        router.add_veth_pair("lan0", self.outside, "lan0")
        suffix = "/64 nodad" if ":" in router_address else "/24"
        router.run_commands("sysctl net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        for namespace, address in ((router, router_address), (self.outside, outside_address)):
            namespace.run_commands(f"ip address add {address}{suffix} dev lan0",
                                   f"ip link set lan0 mtu {mtu} up")
        self.outside.run_commands(f"ip route add default via {router_address}")

    def lower_vtep_link_mtu(self, data_path: str) -> None:
        if data_path == "direct":
            self.cluster.run_on_node_machines(f"ip link set edge0 mtu {PATH_MTU}")
        self.gateway.run_commands(f"ip link set vtep0 mtu {PATH_MTU}")
        self.wait_for_delivery(TIMEOUT_SECONDS)

    def count_outer_fragments(self) -> int:
        return sum(read_kernel_counter(self.outside, name)
                   for name in ("IpReasmReqds", "Ip6ReasmReqds"))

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

    def check_vtep_mtu(self, inner_mtu: int) -> None:
        """Require each packet's delivery or an ICMP error, from the first one on."""
        packets = [make_inbound_packet(inner_mtu + excess_size, has_df=False)
                   for excess_size in (18, 18, 0, 1)]
        for packet in packets:
            self.peer.send_packet(packet)
        for packet in packets:
            assert reassemble_packet(self.vtep, inner_mtu) == packet
        self.peer.send_packet(make_inbound_packet(inner_mtu + 1, has_df=True))
        assert IP(self.peer.receive_packet())[ICMP].nexthopmtu == inner_mtu
        packet = make_inbound_packet(inner_mtu, has_df=True)
        self.peer.send_packet(packet)
        assert self.vtep.receive_packet() == packet
        assert self.count_outer_fragments() == 0

    def replace_tunnel(self) -> None:
        self.cluster.run_json("tunnel delete acme/office")
        self._tunnel = self.create_tunnel("acme/office")

    def check_large_packet(self, max_count: int = MAX_TRANSMISSION_COUNT) -> None:
        """Require its delivery or an ICMP error. The one that the router reports is lost."""
        for _ in range(max_count):
            self.vtep.send_packet(make_outbound_packet())
            readable = self._wait_for_packet()
            if self.vtep_socket in readable:
                assert 0 < IP(self.vtep.receive_packet())[ICMP].nexthopmtu < PATH_MTU
                return
            if readable:
                assert self.peer.receive_packet() == make_outbound_packet()
                return
        pytest.fail(f"{max_count} packets were lost without an ICMP error")

    def _wait_for_packet(self) -> list[socket.socket]:
        """Answer MTU probes for RETRANSMISSION_SECONDS, or until a socket has another packet."""
        deadline = time.monotonic() + RETRANSMISSION_SECONDS
        sockets = [self.vtep_socket, self.peer.esp_socket, self.peer.socket]
        while (timeout := deadline - time.monotonic()) > 0:
            readable, _, _ = select.select(sockets, [], [], timeout)
            if self.peer.socket in readable:
                if self.peer.answer_mtu_probe():
                    continue
                if self.peer.socket.recv(2, socket.MSG_PEEK) == NAT_KEEPALIVE:
                    self.peer.socket.recv(1)
                    continue
            return readable
        return []


def test_packets_without_df_cross_a_path_without_icmp(tmp_path: Path, data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, data_path=data_path, raw_esp="on")
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.insert_router(resources)
        for uses_raw_esp in (True, False):
            site.replace_tunnel()
            site.remove_tunnel_mtu()
            site.connect_peer(uses_raw_esp)
            with site.block_relay() if data_path == "direct" else contextlib.nullcontext():
                for size in range(1330, 1439):
                    # Its outer packet has DF too, so the router drops it.
                    site.vtep.send_packet(make_outbound_packet())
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
def test_packets_reach_a_vtep_on_a_path_without_icmp(tmp_path: Path, data_path: str,
                                                     outer_version: int) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, outer_version, data_path=data_path,
                            underlay_mtu=PATH_MTU)
        site.connect_peer()
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.move_vtep_behind_router(resources)
        site.wait_for_delivery(TIMEOUT_SECONDS)

        site.check_vtep_mtu(PATH_MTU - VXLAN_OVERHEADS[outer_version])


@pytest.mark.parametrize("outer_version, uses_raw_esp", [(4, False), (4, True), (6, False)])
def test_packet_with_df_is_not_lost_on_a_path_without_icmp(
        tmp_path: Path, data_path: str, outer_version: int, uses_raw_esp: bool,
        timing: Timing) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, outer_version, data_path=data_path, raw_esp="on")
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.outside.run_commands(
            "nft add table ip6 path",
            "nft add chain ip6 path output { type filter hook output priority 0 ; }",
            "nft add rule ip6 path output icmpv6 type packet-too-big drop")
        site.insert_router(resources)
        site.connect_peer(uses_raw_esp)
        site.check_round_trip()

        timeout = timing.get_timeout(MAX_TRANSMISSION_COUNT * RETRANSMISSION_SECONDS)
        site.check_large_packet(max_count=round(timeout / RETRANSMISSION_SECONDS))


@pytest.mark.xfail(reason="without replies, every path gives the gateway the same input",
                   raises=pytest.fail.Exception, strict=True)
def test_packet_with_df_is_not_lost_if_the_device_answers_no_probe(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4)
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.insert_router(resources)
        site.connect_peer()
        site.check_round_trip()
        site.gateway.run_commands(
            "nft add table ip replies",
            "nft add chain ip replies input { type filter hook input priority 0 ; }",
            "nft add rule ip replies input udp dport 4500 drop")

        site.check_large_packet()


def test_packet_with_df_is_not_lost_on_a_pppoe_path_without_icmp(tmp_path: Path,
                                                                 data_path: str) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, data_path=data_path)
        site.outside.drop_outgoing_packets("ip protocol icmp")
        site.insert_router(resources, PPPOE_MTU)
        site.connect_peer()
        site.check_round_trip()

        site.vtep.send_packet(make_outbound_packet(1438))  # Its ESP packet has 1,500 bytes.
        mtu = IP(site.vtep.receive_packet())[ICMP].nexthopmtu
        site.vtep.send_packet(make_outbound_packet(mtu))

        assert site.peer.receive_packet() == make_outbound_packet(mtu)


@pytest.mark.parametrize("outer_version", [4, 6])
def test_vxlan_above_the_mtu_of_its_link_is_counted_and_not_fragmented(
        tmp_path: Path, data_path: str, outer_version: int) -> None:
    def count_drops() -> int:
        return site.gateway.call_function(lambda: site.cluster.get_drop_count("above_link_mtu"))

    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, outer_version, data_path=data_path)
        site.connect_peer()
        site.lower_vtep_link_mtu(data_path)

        site.peer.send_packet(make_inbound_packet(PATH_MTU, has_df=False))

        site.check_round_trip()
        assert site.count_outer_fragments() == 0
        wait_until(lambda: count_drops() == 1, "the drop is counted")


@pytest.mark.parametrize("gateway_subnet", [WAN_SUBNET, VTEP_SUBNET])
def test_icmp_error_keeps_the_mtu_of_a_vtep(tmp_path: Path, data_path: str,
                                            gateway_subnet: int) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, data_path=data_path)
        site.connect_peer()

        for mtu in (576, MIN_IPV4_MTU):
            site.forge_vtep_mtu_error(gateway_subnet, mtu)
            site.check_vtep_mtu(site.vtep.inner_mtu)


def test_first_tcp_connection_has_an_mss_that_fits_the_vtep(tmp_path: Path) -> None:
    with contextlib.ExitStack() as resources:
        site = SmallMtuSite(tmp_path, resources, ip_version=4, underlay_mtu=PATH_MTU)
        site.connect_peer()
        site.lower_vtep_link_mtu("relay")

        site.vtep.send_packet(bytes(IP(src=CLOUD_HOST, dst=OFFICE_HOST)
                                    / TCP(flags="S", options=[("MSS", 1460)])))

        assert dict(IP(site.peer.receive_packet())[TCP].options)["MSS"] <= VXLAN_INNER_MTU - 40


@pytest.mark.parametrize("leg, cipher", [("device_mtu", "aes128gcm16"), ("device_mtu", "aes128"),
                                         ("vtep_mtu", "aes128gcm16")])
def test_diagnosis_finds_a_silent_path_and_an_mtu_that_passes_it(
        tmp_path: Path, resources: contextlib.ExitStack, data_path: str, leg: str,
        cipher: str) -> None:
    def diagnose_leg() -> dict[str, str]:
        checks = site.cluster.run_json("tunnel diagnose acme/office")["checks"]
        return next(check for check in checks if check["leg"] == leg)

    def send_ping(size: int) -> str:
        command = f"ping -n -c 1 -W 1 -M do -s {size - 28} {OFFICE_HOST}"
        return run_command(site.cloud.command_prefix + command.split(), False).stdout

    site = OfficeSite(tmp_path, resources, data_path)
    office = Office(site, resources, esp_ciphers=cipher)
    office.connect_device()
    site.office.run_commands("ip link set ipsec0 mtu 1500")
    wait_until(lambda: diagnose_leg()["status"] == "ok", "the full-sized probes are answered")

    receiver, source = ((site.office, GATEWAY_ADDRESS) if leg == "device_mtu"
                        else (site.cloud, VXLAN_ADDRESS))
    receiver.run_commands(
        "nft add table ip path",
        "nft add chain ip path input { type filter hook input priority 0 ; }",
        f"nft add rule ip path input ip saddr {source} ip length > {PATH_MTU} drop")
    assert "bytes from" not in send_ping(1400)

    wait_until(lambda: diagnose_leg()["status"] == "failed", "earlier replies have expired")
    match = re.search(rf"carries {PATH_MTU}\. .* mtu to (\d+)\.", diagnose_leg()["detail"])
    assert match
    mtu = int(match[1])
    office.update_tunnel(mtu=mtu)

    assert diagnose_leg()["status"] == "ok"
    wait_until(lambda: f"mtu = {mtu}" in send_ping(1400), "a larger packet gets an ICMP error")
    assert "bytes from" in send_ping(mtu)


def test_gateway_finds_a_silent_path_to_strongswan(tmp_path: Path, resources: contextlib.ExitStack,
                                                   data_path: str) -> None:
    def send_ping(size: int) -> str:
        command = f"ping -n -c 1 -W 1 -M do -s {size - 28} {OFFICE_HOST}"
        return run_command(site.cloud.command_prefix + command.split(), False).stdout

    site = OfficeSite(tmp_path, resources, data_path)
    Office(site, resources, esp_ciphers="aes128gcm16").connect_device()
    site.office.run_commands(
        "nft add table ip path",
        "nft add chain ip path input { type filter hook input priority 0 ; }",
        f"nft add rule ip path input ip saddr {GATEWAY_ADDRESS} ip length > {PATH_MTU} drop")

    match = wait_until(lambda: re.search(r"mtu = (\d+)", send_ping(1400)), "an ICMP error arrives")

    assert int(match[1]) == 1338
    assert "bytes from" in send_ping(1338)
