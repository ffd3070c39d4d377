"""How the audit reaches a cluster: one that it starts in namespaces, or a deployed one."""

import abc
import contextlib
import socket
from collections.abc import Callable, Container
from pathlib import Path

from audit.api_clients import ApiAccess
from audit.load_balancer import BalancedSocket, LoadBalancer
from audit.record import CapturedDatagram
from harness.capture import Capture
from harness.cluster import manage_cluster
from harness.faults import prepare_link_faults
from harness.namespace_site import GATEWAY_ADDRESS, VTEP_ADDRESS, VXLAN_ADDRESS, NamespaceTopology
from harness.process import Value
from harness.traffic_history import NAT_T_PORT, VXLAN_PORT

Datagrams = list[CapturedDatagram]


def _read_capture(capture: Capture, gateway_addresses: Container[str]) -> Datagrams:
    return [CapturedDatagram(datagram.timestamp, datagram.source in gateway_addresses,
                             datagram.destination_port, datagram.payload)
            for datagram in capture.read_datagrams()]


class Site(abc.ABC):
    """resources releases everything."""

    def __init__(self, resources: contextlib.ExitStack, api: ApiAccess, vtep_address: str) -> None:
        self.resources, self.api, self.vtep_address = resources, api, vtep_address

    def call_function(self, function: Callable[[], Value]) -> Value:
        """Call function in a thread that reaches the API, as do the threads that it starts."""
        return function()

    @abc.abstractmethod
    def open_device_socket(self) -> socket.socket:
        """Return a bound socket whose send() reaches the gateway's NAT-T port."""

    @abc.abstractmethod
    def send_vxlan(self, datagram: bytes) -> None:
        """Thread-safe."""

    @abc.abstractmethod
    def read_captures(self) -> tuple[Datagrams, Datagrams]:
        """Return the devices' datagrams and the VTEP's datagrams since the last call."""


class LocalSite(Site):
    def __init__(self, resources: contextlib.ExitStack, state_directory: Path,
                 cluster_arguments: list[str], size_options: dict[str, int]) -> None:
        self.topology = topology = NamespaceTopology(resources)
        # With no front end running, ICMP errors would fail the next send on a peer's socket.
        topology.gateway.drop_outgoing_packets("ip protocol icmp")
        topology.cloud.drop_outgoing_packets("ip protocol icmp")
        self.cluster = resources.enter_context(
            manage_cluster(state_directory, topology.gateway.command_prefix))
        self.cluster.first_start_options.clear()
        prepare_link_faults(topology.gateway, self.cluster)
        self.cluster.run_json(" ".join(["cluster up", *cluster_arguments]), **size_options,
                              gateway_address=GATEWAY_ADDRESS, vxlan_address=VXLAN_ADDRESS)
        api = ApiAccess(self.cluster.run_json("cluster status")["api_endpoints"],
                        self.cluster.credentials_directory / "api-token",
                        self.cluster.credentials_directory / "api-ca.pem")
        super().__init__(resources, api, VTEP_ADDRESS)
        self._vtep_socket = resources.enter_context(topology.cloud.open_udp_socket())
        self._wan_capture, self._vxlan_capture = (
            resources.enter_context(contextlib.closing(Capture(*link, includes_outgoing=True)))
            for link in ((topology.office, "wan0"), (topology.cloud, "vtep0")))

    def call_function(self, function: Callable[[], Value]) -> Value:
        return self.topology.gateway.call_function(function)

    def open_device_socket(self) -> socket.socket:
        udp_socket = self.topology.office.open_udp_socket()
        udp_socket.connect((GATEWAY_ADDRESS, NAT_T_PORT))
        return udp_socket

    def send_vxlan(self, datagram: bytes) -> None:
        self._vtep_socket.sendto(datagram, (VXLAN_ADDRESS, VXLAN_PORT))

    def read_captures(self) -> tuple[Datagrams, Datagrams]:
        return (_read_capture(self._wan_capture, [GATEWAY_ADDRESS]),
                _read_capture(self._vxlan_capture, [VXLAN_ADDRESS]))


class DeployedSite(Site):
    """The VTEP and every device have address, which belongs to interface of this machine."""

    def __init__(self, resources: contextlib.ExitStack, api: ApiAccess, address: str,
                 interface: str, metrics_endpoints: list[str]) -> None:
        super().__init__(resources, api, address)
        self._vtep_socket = resources.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self._vtep_socket.bind((address, VXLAN_PORT))
        self._capture = resources.enter_context(
            contextlib.closing(Capture(None, interface, includes_outgoing=True)))
        self._balancer = resources.enter_context(
            contextlib.closing(LoadBalancer(metrics_endpoints)))

    def open_device_socket(self) -> socket.socket:
        return BalancedSocket(self._balancer, self.vtep_address)

    def send_vxlan(self, datagram: bytes) -> None:
        vni = int.from_bytes(datagram[4:7], "big")
        self._vtep_socket.sendto(datagram, (self._balancer.select_address(vni), VXLAN_PORT))

    def read_captures(self) -> tuple[Datagrams, Datagrams]:
        wan_datagrams, vxlan_datagrams = [], []
        for datagram in _read_capture(self._capture, self._balancer.addresses):
            if datagram.destination_port == VXLAN_PORT:
                vxlan_datagrams.append(datagram)
            elif datagram.is_from_gateway or datagram.destination_port == NAT_T_PORT:
                wan_datagrams.append(datagram)
        return wan_datagrams, vxlan_datagrams
