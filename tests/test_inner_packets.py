"""MTU, MSS, fragments, ICMP, hop limit, DSCP and ECN, for each data path and encapsulation."""

import contextlib
import os
import select
import signal
import socket
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment
from scapy.layers.inet6 import (ICMPv6PacketTooBig, ICMPv6TimeExceeded, IPv6, IPv6ExtHdrFragment,
                                fragment6)

from harness.cluster import CLOUD_HOST
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.routed_site import CLOUD_IPV6_HOST, WAN_SUBNET, RoutedSite
from harness.scapy_endpoints import ScapyPeer, ScapyVtep, parse_ip_packet, reassemble_packet
from harness.traffic_history import NAT_KEEPALIVE, NON_ESP_MARKER

pytestmark = pytest.mark.interop

PACKET_SIZES = (1300, 1380, 1381, 1400, 1500, 4000, 9000)
TUNNEL_MTU, DEFAULT_TCP_MTU, PATH_MTU = 1380, 1400, 1400
GCM_OVERHEAD, TCP_HEADER_SIZE = 34, 20
NOT_ECT, ECT_1, ECT_0, CE = range(4)
EXPEDITED_FORWARDING = 46 << 2
DS_FIELD_OPTIONS = {  # The level, and the options to send and to receive.
    socket.AF_INET: (socket.IPPROTO_IP, socket.IP_TOS, socket.IP_RECVTOS),
    socket.AF_INET6: (socket.IPPROTO_IPV6, socket.IPV6_TCLASS, socket.IPV6_RECVTCLASS)}


def make_header(source: str, destination: str, has_df: bool = True, hop_limit: int = 64,
                ds_field: int = 0) -> Any:
    if ":" in source:
        return IPv6(src=source, dst=destination, hlim=hop_limit, tc=ds_field)
    return IP(src=source, dst=destination, flags="DF" * has_df, ttl=hop_limit, tos=ds_field)


def peek_ds_field(receiver: socket.socket) -> int:
    """Return that of the next ESP or VXLAN packet. Discard keepalives and IKE before it."""
    while True:
        start, [(_, _, ds_field)], _, _ = receiver.recvmsg(4, 64, socket.MSG_PEEK)
        if start not in (NAT_KEEPALIVE, NON_ESP_MARKER):
            return int(ds_field[0])
        receiver.recv(1)


class TunnelEnd(NamedTuple):
    host: str
    endpoint: ScapyPeer | ScapyVtep
    outer_socket: socket.socket


class Direction:
    """Each check sends packets from one end of a tunnel, and requires their exact results."""

    def __init__(self, sender: TunnelEnd, receiver: TunnelEnd) -> None:
        self._sender, self._receiver = sender, receiver
        self._is_ipv6 = ":" in sender.host

    def make_packet(self, size: int = 100, **header_fields: Any) -> bytes:
        headers = self._make_header(**header_fields) / UDP(sport=40000, dport=40001)
        return bytes(headers / bytes(index % 251 for index in range(size - len(headers))))

    def pass_packet(self, packet: bytes) -> bytes:
        self._sender.endpoint.send_packet(packet)
        return self._receiver.endpoint.receive_packet()

    def measure_tcp_mtu(self) -> int:
        """Return the packet size that the MSS of a SYN allows after the gateway."""
        def make_syn(mss: int) -> bytes:
            options = [("NOP", None), ("MSS", mss), ("WScale", 7)]
            return bytes(self._make_header() / TCP(flags="S", options=options))

        assert self.pass_packet(make_syn(500)) == make_syn(500)
        received = self.pass_packet(make_syn(8960))
        mss: int = dict(parse_ip_packet(received)[TCP].options)["MSS"]
        assert received == make_syn(mss)
        return mss + TCP_HEADER_SIZE + len(self._make_header())

    def check_sizes(self, mtu: int) -> None:
        for size in PACKET_SIZES:
            for has_df in {True, self._is_ipv6}:
                packet = self.make_packet(size, has_df=has_df)
                if size <= mtu:
                    assert self.pass_packet(packet) == packet, f"{size=}"
                elif not has_df:
                    self._check_fragmentation(packet, mtu)
                elif self._is_ipv6:
                    self._check_icmp_error(packet, ICMPv6PacketTooBig(mtu=mtu))
                else:
                    self._check_icmp_error(packet, ICMP(type=3, code=4, nexthopmtu=mtu))

    def check_inner_fragments(self) -> None:
        datagram = UDP(sport=40000, dport=40001) / os.urandom(3000)
        header = self._make_header(has_df=False)
        for packet in (fragment6(header / IPv6ExtHdrFragment() / datagram, 1280) if self._is_ipv6
                       else fragment(header / datagram, 1200)):
            assert self.pass_packet(bytes(packet)) == bytes(packet)

    def check_router_error(self) -> None:
        """The router's address is outside the selectors, and the quoted packet is within them."""
        quote = make_header(self._receiver.host, self._sender.host) / UDP() / bytes(1400)
        router = "2001:db8:ffff::1" if self._is_ipv6 else "172.16.0.1"
        error = bytes(make_header(router, self._receiver.host)
                      / (ICMPv6TimeExceeded() if self._is_ipv6 else ICMP(type=11))
                      / bytes(quote)[:64])
        assert self.pass_packet(error) == error

    def check_hop_limit(self) -> None:
        assert self.pass_packet(self.make_packet(hop_limit=2)) == self.make_packet(hop_limit=2)
        self._check_icmp_error(self.make_packet(hop_limit=1),
                               ICMPv6TimeExceeded() if self._is_ipv6 else ICMP(type=11))

    def check_ds_field(self, expected_outer_dscp: int) -> None:
        """The cases are from figure 4 of RFC 6040. None means that the packet is dropped."""
        sender, receiver = self._sender.outer_socket, self._receiver.outer_socket
        level, send_option, receive_option = DS_FIELD_OPTIONS[sender.family]
        receiver.setsockopt(level, receive_option, 1)
        for inner_ecn, outer_ecn, expected_ecn in [
                (NOT_ECT, CE, None), (NOT_ECT, ECT_1, NOT_ECT), (ECT_0, CE, CE),
                (ECT_0, ECT_1, ECT_1), (ECT_1, ECT_0, ECT_1), (CE, NOT_ECT, CE)]:
            sender.setsockopt(level, send_option, 0x20 | outer_ecn)
            self._sender.endpoint.send_packet(
                self.make_packet(ds_field=EXPEDITED_FORWARDING | inner_ecn))
            if expected_ecn is not None:
                assert peek_ds_field(receiver) == expected_outer_dscp | expected_ecn
                assert self._receiver.endpoint.receive_packet() == self.make_packet(
                    ds_field=EXPEDITED_FORWARDING | expected_ecn)

    def _make_header(self, **fields: Any) -> Any:
        return make_header(self._sender.host, self._receiver.host, **fields)

    def _check_fragmentation(self, packet: bytes, mtu: int) -> None:
        self._sender.endpoint.send_packet(packet)
        assert reassemble_packet(self._receiver.endpoint, mtu) == packet

    def _check_icmp_error(self, packet: bytes, icmp_header: Any) -> None:
        self._sender.endpoint.send_packet(packet)
        received = self._sender.endpoint.receive_packet()
        ip_header = make_header(self._receiver.host, self._sender.host)
        quote = packet[:(1280 if self._is_ipv6 else 576) - len(ip_header / icmp_header)]
        assert received[len(ip_header):] == bytes(ip_header / icmp_header / quote)[len(ip_header):]
        parsed = parse_ip_packet(received)
        assert (parsed.src, parsed.dst) == (ip_header.src, ip_header.dst)


class ScapyTunnel:
    def __init__(self, site: RoutedSite, inner_version: int, uses_raw_esp: bool) -> None:
        number = inner_version * 10 + uses_raw_esp
        office_host = f"10.3.0.{number}" if inner_version == 4 else f"fd00:1::{number}"
        self.name = f"acme/office{number}"
        self._site = site
        self._uses_raw_esp = uses_raw_esp
        self._device_address = site.add_device_address(number)
        tunnel = site.create_tunnel(self.name, peer_id=f"office{number}.example",
                                    remote_prefix=office_host, committed_rate="2mbit")
        self._peer = site.open_peer(tunnel, self._device_address, uses_raw_esp)
        office = TunnelEnd(office_host, self._peer, self._peer.esp_socket)
        cloud = TunnelEnd(CLOUD_HOST if inner_version == 4 else CLOUD_IPV6_HOST, site.vtep,
                          site.vtep_socket)
        self.inbound, self.outbound = Direction(office, cloud), Direction(cloud, office)

    def get_node(self) -> str:
        return str(self._site.cluster.run_json(f"tunnel show {self.name}")["node"])

    def check_sizes(self, inbound_mtu: int, outbound_mtu: int) -> None:
        tcp_mtu = min(outbound_mtu, DEFAULT_TCP_MTU)
        wait_until(lambda: self.inbound.measure_tcp_mtu() == tcp_mtu, f"the MSS fits {tcp_mtu=}")
        assert self.outbound.measure_tcp_mtu() == tcp_mtu
        self.inbound.check_sizes(inbound_mtu)
        self.outbound.check_sizes(outbound_mtu)

    def passes_jumbo_packet(self) -> bool:
        packet = self.outbound.make_packet(9000)
        self._site.vtep.send_packet(packet)
        [ready_socket, *_] = select.select([self._site.vtep_socket, self._peer.esp_socket], [], [],
                                           TIMEOUT_SECONDS)[0]
        if ready_socket is self._site.vtep_socket:
            self._site.vtep.receive_packet()  # The ICMP error.
            return False
        return self._peer.receive_packet() == packet

    def report_path_mtu(self) -> int:
        """Send what a router would for too large an ESP packet, and return the inner MTU."""
        gateway, router = (self._site.make_address(WAN_SUBNET, host) for host in (1, 2))
        is_ipv6 = ":" in gateway
        headers = make_header(gateway, self._device_address)
        if self._uses_raw_esp:
            headers.setfieldval("nh" if is_ipv6 else "proto", socket.IPPROTO_ESP)
        else:
            headers /= UDP(sport=4500, dport=self._peer.socket.getsockname()[1])
        icmp_socket = self._site.open_socket(
            router, 0, socket.IPPROTO_ICMPV6 if is_ipv6 else socket.IPPROTO_ICMP)
        wrong_spi = self._peer.inbound_spi ^ 1
        for spi, mtu in ((wrong_spi, 1280), (self._peer.inbound_spi, PATH_MTU)):
            message = (ICMPv6PacketTooBig(mtu=mtu, cksum=0) if is_ipv6
                       else ICMP(type=3, code=4, nexthopmtu=mtu))
            quote = bytes(headers / (spi.to_bytes(4, "big") + bytes(PATH_MTU)))[:100]
            icmp_socket.sendto(bytes(message / quote), (gateway, 0))
        if self._site.data_path == "direct":
            # The nodes' router is this namespace. A separate one would not learn these MTUs.
            self._site.gateway.run_commands("ip -6 route flush cache")
        return PATH_MTU - len(headers) - GCM_OVERHEAD


@pytest.mark.parametrize("outer_version", [4, 6])
def test_field_case_12_large_packets_are_never_lost_silently(tmp_path: Path, data_path: str,
                                                             outer_version: int) -> None:
    with contextlib.ExitStack() as resources:
        site = RoutedSite(tmp_path, resources, outer_version, data_path=data_path, raw_esp="on")
        tunnels = [ScapyTunnel(site, inner_version, uses_raw_esp)
                   for inner_version in (4, 6) for uses_raw_esp in (False, True)]
        for tunnel in tunnels:
            tunnel.check_sizes(site.vtep.inner_mtu, outbound_mtu=DEFAULT_TCP_MTU)
            site.cluster.run_json(f"tunnel update {tunnel.name}", mtu="unlimited")
            wait_until(tunnel.passes_jumbo_packet, "the node has the new mtu")
            tunnel.check_sizes(site.vtep.inner_mtu, outbound_mtu=9000)
            site.cluster.run_json(f"tunnel update {tunnel.name}", mtu=TUNNEL_MTU)
            tunnel.check_sizes(TUNNEL_MTU, TUNNEL_MTU)
            for direction in (tunnel.inbound, tunnel.outbound):
                direction.check_inner_fragments()
                direction.check_hop_limit()
                direction.check_router_error()
            tunnel.inbound.check_ds_field(expected_outer_dscp=0)
            tunnel.outbound.check_ds_field(expected_outer_dscp=EXPEDITED_FORWARDING)

        outbound_mtus = {tunnel: tunnel.report_path_mtu() for tunnel in tunnels}
        for tunnel, outbound_mtu in outbound_mtus.items():
            for node in ("node-1", "node-2"):
                site.cluster.run_json(f"tunnel move {tunnel.name}", to=node)
            tunnel.check_sizes(TUNNEL_MTU, outbound_mtu)
        site.cluster.signal_process("node-2", signal.SIGKILL)
        for tunnel, outbound_mtu in outbound_mtus.items():
            wait_until(lambda: tunnel.get_node() not in ("node-2", "None"), "the failover ends")
            tunnel.check_sizes(TUNNEL_MTU, outbound_mtu)
