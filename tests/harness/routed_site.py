"""A gateway with two front ends and two links, and Scapy endpoints at their other ends.

The device is behind a router, and the VTEP is on the link.
"""

import contextlib
import os
import secrets
import socket
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import (CLOUD_HOST, CLOUD_PREFIX, OFFICE_HOST, Resource, make_network_options,
                             make_tunnel_options, manage_cluster)
from harness.ike_initiator import InitiatorConfig
from harness.namespace import NetworkNamespace
from harness.process import TIMEOUT_SECONDS, wait_until
from harness.scapy_endpoints import ScapyPeer, ScapyVtep, build_udp_packet

PROBE_TIMEOUT_SECONDS = 0.1
CLOUD_IPV6_PREFIX, CLOUD_IPV6_HOST = "fd00:2::/64", "fd00:2::1"
WAN_SUBNET, VTEP_SUBNET, DEVICE_SUBNET = 1, 2, 3


class RoutedSite:
    """Has the tunnel acme/office, which connect_peer() establishes."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack, ip_version: int,
                 queue_count: int = 4, data_path: str = "relay", **cluster_options: object) -> None:
        self._resources = resources
        self._ip_version = ip_version
        self.data_path = data_path
        self.gateway, self.outside = (
            resources.enter_context(contextlib.closing(NetworkNamespace())) for _ in range(2))
        self._add_link("wan0", WAN_SUBNET, queue_count)
        self._add_link("vtep0", VTEP_SUBNET, queue_count)
        if "xdp_steering" in cluster_options:
            self.gateway.run_commands(*(f"ethtool -K {name} rxvlan off rx-vlan-stag-hw-parse off"
                                        for name in ("wan0", "vtep0")))
        self.device_address = self.add_device_address(host=2)

        self.cluster = resources.enter_context(
            manage_cluster(directory / "cluster", self.gateway.command_prefix))
        self.cluster.run_json("cluster up", gateway_address=self.make_address(WAN_SUBNET, 1),
                              vxlan_address=self.make_address(VTEP_SUBNET, 1), data_path=data_path,
                              **cluster_options)
        self.cluster.run_json("tenant create acme")
        vtep_address = self.make_address(VTEP_SUBNET, 2)
        network = self.cluster.run_json("network create acme/prod", **make_network_options(
            vtep=vtep_address, prefix=f"{CLOUD_PREFIX},{CLOUD_IPV6_PREFIX}"))
        self.vtep_socket = self.open_socket(vtep_address, 4789)
        self.vtep = ScapyVtep(self.vtep_socket, network)
        self._psk_path = directory / "psk"
        self._psk_path.write_text(secrets.token_urlsafe())
        self._tunnel = self.create_tunnel("acme/office")

    def create_tunnel(self, name: str, **options: object) -> Resource:
        return self.cluster.run_json(f"tunnel create {name}",
                                     **make_tunnel_options(psk_file=self._psk_path, **options))

    def remove_tunnel_mtu(self) -> None:
        """Call it before connect_peer(), whose handshake waits for the node."""
        self._tunnel = self.cluster.run_json("tunnel update acme/office", mtu="unlimited")

    def make_address(self, subnet: int, host: int) -> str:
        return f"198.18.{subnet}.{host}" if self._ip_version == 4 else f"2001:db8:{subnet}::{host}"

    def add_device_address(self, host: int) -> str:
        address = self.make_address(DEVICE_SUBNET, host)
        self.outside.run_commands(f"ip address add {address} dev lo nodad")
        self.gateway.run_commands(f"ip route add {address} via {self.make_address(WAN_SUBNET, 2)}")
        return address

    def set_device_route(self, route: str) -> None:
        self.gateway.run_commands(f"ip route replace {self.device_address} {route}")

    def connect_peer(self, uses_raw_esp: bool = False) -> None:
        self.peer = self.open_peer(self._tunnel, self.device_address, uses_raw_esp)

    def open_peer(self, tunnel: Resource, address: str, uses_raw_esp: bool) -> ScapyPeer:
        office_prefix = tunnel["remote_prefixes"][0]
        cloud_prefix = CLOUD_IPV6_PREFIX if ":" in office_prefix else CLOUD_PREFIX
        psk = self._psk_path.read_text()
        config = InitiatorConfig(tunnel["peer_id"], tunnel["gateway_id"], psk, office_prefix,
                                 cloud_prefix, has_nat_traversal=not uses_raw_esp)
        raw_socket = None
        if uses_raw_esp:
            raw_socket = self.open_socket(address, 0, socket.IPPROTO_ESP)
        return ScapyPeer(self.open_socket(address, 0), tunnel, config, raw_socket)

    def check_round_trip(self, payload_size: int = 32) -> None:
        self.peer.check_round_trip(self.vtep, payload_size)

    def wait_for_delivery(self, timeout: float) -> None:
        """Probe until a packet passes each way, and leave none in flight."""
        self._set_socket_timeout(PROBE_TIMEOUT_SECONDS)
        wait_until(self._probe_tunnel, "the tunnel delivers packets", timeout)
        self._set_socket_timeout(TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def block_relay(self) -> Iterator[None]:
        """Drop the packets of the front ends' sockets, and wait until the direct path delivers."""
        self.gateway.run_commands("nft add table inet edge")
        for hook, selector in (("input", "iifname"), ("output", "oifname")):
            self.gateway.run_commands(
                f"nft add chain inet edge {hook} {{ type filter hook {hook} priority 0 ; }}",
                f"nft add rule inet edge {hook} {selector} {{ wan0, vtep0 }} "
                "meta l4proto { udp, esp } drop")
        self.wait_for_delivery(TIMEOUT_SECONDS)
        yield
        self.gateway.run_commands("nft delete table inet edge")

    def _probe_tunnel(self) -> bool:
        request = build_udp_packet(OFFICE_HOST, CLOUD_HOST, os.urandom(8))
        response = build_udp_packet(CLOUD_HOST, OFFICE_HOST, os.urandom(8))
        self.peer.send_packet(request)
        self.vtep.send_packet(response)
        with contextlib.suppress(TimeoutError):
            return (request in iter(self.vtep.receive_packet, None)
                    and response in iter(self.peer.receive_packet, None))
        return False

    def _set_socket_timeout(self, seconds: float) -> None:
        self.peer.esp_socket.settimeout(seconds)
        self.vtep_socket.settimeout(seconds)

    def _add_link(self, interface: str, subnet: int, queue_count: int) -> None:
        self.gateway.add_veth_pair(interface, self.outside, interface, queue_count)
        suffix = "/24" if self._ip_version == 4 else "/64 nodad"
        for host, namespace in enumerate((self.gateway, self.outside), start=1):
            namespace.run_commands(
                f"ip address add {self.make_address(subnet, host)}{suffix} dev {interface}",
                f"ip link set {interface} up")

    def open_socket(self, address: str, port: int, raw_protocol: int = 0) -> socket.socket:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        socket_type = socket.SOCK_RAW if raw_protocol else socket.SOCK_DGRAM
        new_socket = self._resources.enter_context(
            self.outside.call_function(lambda: socket.socket(family, socket_type, raw_protocol)))
        new_socket.bind((address, port))
        new_socket.settimeout(TIMEOUT_SECONDS)
        return new_socket
