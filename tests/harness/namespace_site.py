"""An office, a gateway cluster and a tenant network, each in its own network namespace.

    office             wan0             gateway              vtep0              cloud
    OFFICE_HOST -- DEVICE_ADDRESS === GATEWAY_ADDRESS
                                      VXLAN_ADDRESS ======= VTEP_ADDRESS -- vxlan0: CLOUD_HOST
"""

import contextlib
import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.capture import Capture
from harness.cluster import (CLOUD_HOST, OFFICE_HOST, OFFICE_PREFIX, ROUTER_MAC,
                             make_network_options, manage_cluster)
from harness.namespace import NetworkNamespace
from harness.process import run_command
from harness.traffic_history import TrafficHistory

GATEWAY_ADDRESS, DEVICE_ADDRESS = "192.0.2.1", "192.0.2.2"
VXLAN_ADDRESS, VTEP_ADDRESS = "198.51.100.1", "198.51.100.2"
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
        self.link_count = 0

    def add_namespace(self) -> NetworkNamespace:
        """Return a namespace with the address 198.18.N.2 on link N of the gateway."""
        namespace = self.resources.enter_context(contextlib.closing(NetworkNamespace()))
        interface, subnet = f"link{self.link_count}", f"198.18.{self.link_count}"
        self.link_count += 1
        self.gateway.add_link(interface, f"{subnet}.1", namespace, f"{subnet}.2")
        for end in (namespace, self.gateway):
            end.disable_offloads(interface)
        namespace.run_commands(f"ip route add default via {subnet}.1")
        return namespace


class NamespaceSite(NamespaceTopology):
    """Has the network acme/prod, and no tunnel or device yet. resources releases everything."""

    def __init__(self, directory: Path, resources: contextlib.ExitStack,
                 data_path: str = "relay", **cluster_options: object) -> None:
        super().__init__(resources)
        self.directory = directory
        self.data_path = data_path
        self._cluster_options = cluster_options
        self.cluster = resources.enter_context(
            manage_cluster(directory / "cluster", self.gateway.command_prefix))
        self._start_gateway()
        self._create_network()
        self._count_relayed_packets()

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

    def check_data_path(self) -> None:
        """Require that the front ends' sockets have had most packets only on the relay."""
        def run_json(command: str) -> Any:
            return json.loads(run_command(self.gateway.command_prefix + command.split()).stdout)

        # The nftables counter takes a GSO aggregate of the relay for one packet.
        unit = "bytes" if self.data_path == "relay" else "packets"
        for interface in ("wan0", "vtep0"):
            [link] = run_json(f"ip -json -stats link show {interface}")
            for direction in ("rx", "tx"):
                listing = run_json(f"nft --json list counter inet relayed {interface}_{direction}")
                relayed_count = listing["nftables"][-1]["counter"][unit]
                total_count = link["stats64"][direction][unit]
                assert (relayed_count > total_count / 2) == (self.data_path == "relay"), (
                    f"{interface} {direction}: {relayed_count=} {total_count=}")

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
        self.cluster.run_json("cluster up", nodes=6, controllers=3, frontends=2,
                              gateway_address=GATEWAY_ADDRESS, vxlan_address=VXLAN_ADDRESS,
                              data_path=self.data_path, **self._cluster_options)

    def _count_relayed_packets(self) -> None:
        commands = ["add table inet relayed"]
        for direction, hook, selector in (("rx", "input", "iifname"), ("tx", "output", "oifname")):
            commands.append(f"add chain inet relayed {hook} "
                            f"{{ type filter hook {hook} priority 0 ; }}")
            for interface in ("wan0", "vtep0"):
                counter = f"{interface}_{direction}"
                commands += [
                    f"add counter inet relayed {counter}",
                    f"add rule inet relayed {hook} {selector} {interface} counter name {counter}"]
        self.gateway.run_commands("nft " + " ; ".join(commands))

    def _create_network(self) -> None:
        self.cluster.run_json("tenant create acme")
        network = self.cluster.run_json("network create acme/prod",
                                        **make_network_options(vtep=VTEP_ADDRESS))
        self.cloud.run_commands(
            f"ip link add vxlan0 address {ROUTER_MAC} mtu 1400 type vxlan id {network['vni']} "
            f"local {VTEP_ADDRESS} remote {network['vxlan_address']} dstport 4789")
        self.cloud.configure_interface("vxlan0", CLOUD_HOST)
        self.cloud.run_commands(f"ip route add {OFFICE_PREFIX} dev vxlan0")
