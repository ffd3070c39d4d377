"""What the harness needs from a gateway under test."""

from abc import ABC, abstractmethod
from typing import Any

from bench.testbed import Testbed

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

    def finish_setup(self) -> None:
        """Run after the tunnels have connected, and before the traffic."""

    def list_unmet_conditions(self) -> list[str]:
        """Return how the gateway differs from its case after the traffic."""
        return []


class ExternalGateway(Gateway):
    """A gateway that the generator cannot configure through the REST API."""

    # A load that saturates it on any machine.
    overload_packet_rate: int

    @abstractmethod
    def start_with_tunnels(self, tunnels: list[Tunnel]) -> None:
        """Return when the gateway is ready."""
