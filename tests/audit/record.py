"""What one run observed. Times are seconds of the system clock, which the captures use too."""

import struct
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from harness.ike_initiator import ChildSa

# TRANSIT leads to another office, and ECHO to the tunnel's inside address and back.
INBOUND, OUTBOUND, TRANSIT, ECHO = range(4)
DIRECTION_NAMES = ("inbound", "outbound", "transit", "echo")
# The first bytes of an inner packet's payload: tunnel index, direction and packet index.
LABEL = struct.Struct("!HBxI")
LABEL_RANGE = slice(28, 28 + LABEL.size)
VXLAN_OVERHEAD = 22
OUTAGE_LIMIT_SECONDS = 3.0
CHANGING_PREFIX, CHANGING_HOST = "10.7.0.0/24", "10.7.0.1"


class CapturedDatagram(NamedTuple):
    time: float
    is_from_gateway: bool
    destination_port: int
    payload: bytes


@dataclass
class SaRecord:
    sa: ChildSa
    creation_time: float
    is_from_gateway: bool = False
    deletion_time: float = float("inf")


@dataclass
class TunnelRecord:
    name: str
    vni: int
    peer_port: int
    uses_esn: bool
    gateway_lifetime: float
    sas: list[SaRecord] = field(default_factory=list)
    # When the gateway refused, forgot or deleted an SA that the peer needed, and how.
    ike_failures: list[tuple[float, str]] = field(default_factory=list)
    shared_prefix: str = ""  # Tunnels of one VNI with the same one may get each other's packets.
    ike_rekey_counts: Counter[str] = field(default_factory=Counter)  # By initiator.
    transit_index: int | None = None  # Of the tunnel to which it sends TRANSIT packets.
    is_laptop: bool = False


@dataclass(frozen=True)
class Episode:
    """Faults that overlap. If is_tolerated is false, they exceed what P3 to P5 cover."""

    description: str
    is_tolerated: bool
    start_time: float
    repair_time: float
    recovery_time: float
    is_rollback: bool = False  # The store lost the writes since start_time.
    # From repair_time, which then only ends the observation, to the repair of accumulated faults.
    repair_delay: float = 0


@dataclass
class RouteChange:
    """Of CHANGING_PREFIX. A new session starts without that prefix."""

    is_announced: bool
    send_time: float
    acknowledgement_time: float = float("inf")  # By the gateway's TCP.


@dataclass
class RouterRecord:
    tunnel_index: int
    changes: list[RouteChange] = field(default_factory=list)
    resets: list[tuple[float, str]] = field(default_factory=list)
    advertised_prefixes: set[str] = field(default_factory=set)  # By the gateway, as is the next.
    withdrawn_prefixes: set[str] = field(default_factory=set)


@dataclass(frozen=True)
class Move:
    tunnel_index: int
    start_time: float
    end_time: float


@dataclass(frozen=True)
class Call:
    """An API call with its retries. value is unique to a change, or is what a GET returned."""

    method: str
    resource: str
    value: int | None
    status: int
    start_time: float
    end_time: float
    is_stale: bool = False

    @property
    def is_acknowledged_change(self) -> bool:
        return self.method != "GET" and self.status < 300


@dataclass
class Grant:
    """A device's access from one inner address, which a change of the given kind then revokes."""

    kind: str
    tunnel: TunnelRecord
    revocation_start_time: float = float("inf")
    revocation_end_time: float = float("inf")
    has_reconnected: bool = False


@dataclass(frozen=True)
class TokenUse:
    tenant: str
    is_revoked: bool
    method: str
    path: str
    status: int
    listed_tenants: set[str]
    time: float


@dataclass
class Record:
    tunnels: list[TunnelRecord] = field(default_factory=list)
    wan_datagrams: list[CapturedDatagram] = field(default_factory=list)
    vxlan_datagrams: list[CapturedDatagram] = field(default_factory=list)
    episodes: list[Episode] = field(default_factory=list)
    moves: list[Move] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    grants: list[Grant] = field(default_factory=list)
    routers: list[RouterRecord] = field(default_factory=list)
    token_uses: list[TokenUse] = field(default_factory=list)
    # The gateway may have completed each of these. Its shared_prefix is the pool of its address.
    timed_out_handshakes: list[TunnelRecord] = field(default_factory=list)
    error: str = ""  # The exception that ended the run early.

    def list_all_tunnels(self) -> list[TunnelRecord]:
        """A packet's label has an index into the result."""
        return self.tunnels + [grant.tunnel for grant in self.grants]

    def exceeds_tolerance_at(self, time: float) -> bool:
        return any(episode.start_time <= time <= episode.recovery_time
                   for episode in self.episodes if not episode.is_tolerated)


@dataclass
class Findings:
    has_time_limits: bool = True
    violations: dict[str, list[str]] = field(default_factory=dict)
    figures: dict[str, float] = field(default_factory=dict)

    def add_violation(self, promise: str, description: str) -> None:
        self.violations.setdefault(promise, []).append(description)

    def add_timing_violation(self, promise: str, description: str) -> None:
        """For a limit that a slow host can exceed by delay alone."""
        if self.has_time_limits:
            self.add_violation(promise, description)

    def increment_figure(self, name: str, amount: int = 1) -> None:
        self.figures[name] = self.figures.get(name, 0) + amount
