"""What the harness needs from a gateway under test."""

from abc import ABC, abstractmethod
from typing import Any

from bench.testbed import Link, Testbed

Tunnel = dict[str, Any]  # As tools/bench/traffic_run.cc prints it.


class Gateway(ABC):
    """Its processes end with the testbed's resources."""

    kind: str  # A GatewayKind of tools/bench/traffic_run.h.

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.process_roles: dict[int, str] = {}  # By PID.
        # The IDs of the threads that read the links' queues, in their order, and of the workers.
        self.edge_threads: list[int] = []
        self.worker_threads: list[int] = []
        # Peers send through the first and networks through the last, unless their node has a link.
        self.ingress_links = [testbed.wan, testbed.lan]
        self.ingress_links_by_node: dict[str, Link] = {}

    def finish_setup(self) -> None:
        """Run after the tunnels have connected, and before the traffic."""


class ExternalGateway(Gateway):
    """A gateway that the generator cannot configure through the REST API."""

    @abstractmethod
    def start_with_tunnels(self, tunnels: list[Tunnel]) -> None:
        """Return when the gateway is ready."""
