"""An office, a gateway cluster and a tenant network, each in its own network namespace.

    office             wan0             gateway              vtep0              cloud
    OFFICE_HOST -- DEVICE_ADDRESS === GATEWAY_ADDRESS
                                      VXLAN_ADDRESS ======= VTEP_ADDRESS -- vxlan0: CLOUD_HOST
"""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.capture import Capture
from harness.cluster import (CLOUD_HOST, OFFICE_HOST, OFFICE_PREFIX, ROUTER_MAC,
                             make_network_options, manage_cluster)
from harness.namespace import NetworkNamespace
from harness.traffic_history import TrafficHistory

GATEWAY_ADDRESS, DEVICE_ADDRESS = "192.0.2.1", "192.0.2.2"
VXLAN_ADDRESS, VTEP_ADDRESS = "198.51.100.1", "198.51.100.2"
EDGES = ["sockets", "xdp"]
REPLAY_INTERVAL_SECONDS = 0.02
REPLAY_PACKET_COUNT = 20


class NamespaceTopology:
    """The namespaces and their links. resources releases them."""

    def __init__(self, resources: contextlib.ExitStack) -> None:
        self.resources = resources
        self.office, self.gateway, self.cloud = (
            resources.enter_context(contextlib.closing(NetworkNamespace())) for _ in range(3))
        self.gateway.add_link("wan0", GATEWAY_ADDRESS, self.office, DEVICE_ADDRESS)
        self.gateway.add_link("vtep0", VXLAN_ADDRESS, self.cloud, VTEP_ADDRESS)
        self.office.disable_offloads("wan0")
        self.gateway.disable_offloads("wan0")
        self.gateway.disable_offloads("vtep0")
        self.office.run_commands(f"ip address add {OFFICE_HOST}/32 dev lo")


class NamespaceSite(NamespaceTopology):
    """Has the network acme/prod, and no tunnel or device yet. resources releases everything."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack,
                 edge: str = "sockets", **cluster_options: object) -> None:
        super().__init__(resources)
        self.directory = directory
        self.edge = edge
        self._cluster_options = cluster_options
        self.cluster = resources.enter_context(
            manage_cluster(directory / "cluster", self.gateway.command_prefix))
        self._start_gateway()
        self._create_network()

        self._history = TrafficHistory({GATEWAY_ADDRESS, VXLAN_ADDRESS})
        self._wan_capture = Capture(self.office, "wan0", includes_outgoing=True)
        resources.callback(self._wan_capture.close)
        self._vtep_capture = Capture(self.cloud, "vtep0", includes_outgoing=False)
        resources.callback(self._vtep_capture.close)

    def stop_captures(self) -> None:
        """For tests with more packets than a capture can hold."""
        self._wan_capture.close()
        self._vtep_capture.close()

    def read_history(self) -> TrafficHistory:
        """Return everything captured so far."""
        for datagram in self._wan_capture.read_datagrams() + self._vtep_capture.read_datagrams():
            self._history.add_datagram(datagram)
        return self._history

    @contextlib.contextmanager
    def replay_latest_packets(self) -> Iterator[None]:
        """Resend the device's latest ESP packets periodically, and once more on exit."""
        datagrams = self.read_history().inbound_esp[-REPLAY_PACKET_COUNT:]
        stop_event = threading.Event()

        def inject_frames() -> None:
            is_last_round = False
            while not is_last_round:
                is_last_round = stop_event.wait(REPLAY_INTERVAL_SECONDS)
                for datagram in datagrams:
                    self._wan_capture.inject_frame(datagram.frame)

        with ThreadPoolExecutor(max_workers=1) as executor:
            injection = executor.submit(inject_frames)
            try:
                yield
            finally:
                stop_event.set()
                injection.result()

    def _start_gateway(self) -> None:
        self.cluster.run_json("cluster up", nodes=6, controllers=3, frontends=2, edge=self.edge,
                              gateway_address=GATEWAY_ADDRESS, vxlan_address=VXLAN_ADDRESS,
                              **self._cluster_options)

    def _create_network(self) -> None:
        self.cluster.run_json("tenant create acme")
        network = self.cluster.run_json("network create acme/prod",
                                        **make_network_options(vtep=VTEP_ADDRESS))
        self.cloud.run_commands(
            f"ip link add vxlan0 address {ROUTER_MAC} mtu 1400 type vxlan id {network['vni']} "
            f"local {VTEP_ADDRESS} remote {network['vxlan_address']} dstport 4789")
        self.cloud.configure_interface("vxlan0", CLOUD_HOST)
        self.cloud.run_commands(f"ip route add {OFFICE_PREFIX} dev vxlan0")
