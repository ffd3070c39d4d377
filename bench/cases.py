"""What is measured: each case is a gateway, its settings and its traffic."""

import dataclasses
from dataclasses import dataclass, replace
from typing import Any

from harness.cluster import IPSECGW


@dataclass(frozen=True)
class Case:
    system: str = "ipsecgw"  # Or worker_memory, dpdk, dpdk_memory, strongswan or bypass[_dpdk].
    seconds: int = 3  # Of the measurement window.

    shape: str = "mixed"
    tunnels: int = 8000
    packet_rate: int = 400_000
    # If not empty, packet_rate is a share of the load at which this case was measured just before.
    load_of: str = ""
    load_percent: int = 100
    # With "down", the load falls from packet_rate until the efficiency counts. With "full" it first
    # rises to saturation. With "none" it stays at packet_rate.
    search: str = "full"
    packet_size: int = 0  # 0 selects the sizes of shape.
    inbound_percent: int = 50

    queues: int = 1  # Of each link.
    gso: int = 0  # If 1, a run of packets crosses a link as one GSO frame.
    coalescing_us: int = 0  # Interrupt coalescing at the gateway's ends of the links.
    # How many cores the gateway's NAPI threads share. With 0 they share those of their readers.
    napi_cores: int = 0

    busy_budget: int = 0  # For dpdk only: if not 0, its own thread polls NAPI.

    # For ipsecgw only.
    executable: str = str(IPSECGW)
    data_path: str = "relay"
    one_hop: int = 0  # If 1, each node's machine has a front end and gets its own tunnels' packets.
    options: tuple[str, ...] = ()  # Further ones for `ipsecgw cluster up`.
    frontends: int = 4
    nodes: int = 4
    workers: int = 1
    worker_cores: int = 0  # How many the workers of all nodes share. 0 gives each its own.
    tenants: int = 0  # 0 selects the default of a scenario.
    routes: int = 1  # Of each network.

    # For memif links only, where the gateway sets the load.
    trials: int = 3
    packets: int = 6_000_000  # Of each trial. Each needs 1.1 KB of memory.
    ring_size: int = 4096
    queued_frames: int = 2048  # How many may wait in all rings together.
    window: int = 4096  # How many may be in flight.
    tamper: int = 0  # If 1, the captured output is falsified, and so the run must fail.
    # For bypass_dpdk only.
    cpu_crypto: int = 0
    crypto_driver: str = "aesni_gcm"
    burst_size: int = 64

    def uses_memif(self) -> bool:
        return self.system.startswith("bypass")

    def count_cores(self) -> dict[str, int]:
        """Return the gateway's number of cores for each kind of thread."""
        if self.system != "ipsecgw":
            return {"edge": 1, "napi": self.napi_cores, "worker": 0,
                    "other": 4 if self.system == "strongswan" else 1}
        return {"edge": self.frontends if self.data_path == "relay" else 0, "napi": self.napi_cores,
                "worker": self.worker_cores or self.nodes * self.workers, "other": 1}

    def make_scenario(self, generator_thread_count: int) -> dict[str, Any]:
        traffic: dict[str, Any] = {"shape": self.shape, "packet_rate": self.packet_rate}
        if self.packet_size:
            traffic["sizes"] = [{"min": self.packet_size, "max": self.packet_size}]
        if self.inbound_percent != 50:
            traffic.update(inbound_share=f"{self.inbound_percent}%", one_way_share=0)
        group = {"name": "offices", "count": self.tunnels, "committed_rate": "4 kbit/s",
                 "traffic": traffic, **({"tenants": self.tenants} if self.tenants else {})}
        return {"duration": f"{self.seconds}s", "generator_threads": generator_thread_count,
                "groups": [group]}


MIXED = Case(data_path="direct", frontends=2, queues=2, napi_cores=4, coalescing_us=150)
BULK = replace(MIXED, shape="bulk", gso=1, queues=1, napi_cores=2, packet_rate=800_000)
RELAY = Case(queues=4, napi_cores=4, packet_rate=100_000)
# A competitor has the tunnels of one node.
DPDK = Case(system="dpdk", tunnels=2000, napi_cores=1, coalescing_us=200)
# The fastest settings found (journal/bypass-benchmark.md).
BYPASS_DPDK = Case(system="bypass_dpdk", ring_size=512, queued_frames=512)
BYPASS_CASES = {"bypass": Case(system="bypass"),
                "bypass_dpdk": BYPASS_DPDK,
                "bypass_cpu_crypto": replace(BYPASS_DPDK, cpu_crypto=1)}

STANDARD_CASES = {
    "mixed": MIXED,
    "mixed_dpdk": DPDK,
    "one_hop": replace(MIXED, one_hop=1, frontends=4),
    "fan_out_16": replace(MIXED, nodes=16, worker_cores=11, load_of="mixed", search="down"),
    "fan_out_4": replace(MIXED, load_of="fan_out_16", search="none"),
    "mixed_strongswan": Case(system="strongswan", tunnels=2000, packet_rate=2000),
    "bulk": BULK,
    "bulk_dpdk": replace(DPDK, shape="bulk", coalescing_us=400),
    "worker_memory": Case(system="worker_memory", tunnels=2000, seconds=1),
    "mixed_dpdk_memory": replace(DPDK, system="dpdk_memory", seconds=2),
    **{name + suffix: replace(case, tunnels=tunnel_count)
       for suffix, tunnel_count in (("", 2000), ("_15000", 15_000))
       for name, case in BYPASS_CASES.items()},
}
CASES = {
    **STANDARD_CASES,
    "night": replace(MIXED, load_of="mixed", load_percent=20, search="none"),
    "relay": RELAY,
    "relay_bulk": replace(RELAY, shape="bulk", gso=1, frontends=3, queues=1, napi_cores=1,
                          coalescing_us=100),
    # The most efficient settings of release 0.2.0.
    "relay_xdp": Case(options=("--edge=xdp", "--ledger-interval=300us"), frontends=3, queues=3,
                      napi_cores=3, coalescing_us=150),
    "small_packets": replace(MIXED, packet_size=64),
    "inbound": replace(MIXED, inbound_percent=100),
    "outbound": replace(MIXED, inbound_percent=0),
    "many_routes": replace(MIXED, tunnels=160, tenants=1, routes=10_000),
}


def parse_case(text: str) -> Case:
    """Parse a name of CASES with any fields and options, as in "mixed,nodes=8,--mtu=1500"."""
    name, *assignments = text.split(",")
    if name not in CASES:
        raise ValueError(f"unknown case {name!r}: expected one of {', '.join(CASES)}")
    fields = dataclasses.asdict(CASES[name])
    for field, _, value in (assignment.partition("=") for assignment in assignments):
        if field.startswith("--"):
            fields["options"] += (f"{field}={value}",)
            continue
        if field not in fields:
            raise ValueError(f"unknown field {field!r}: expected one of {', '.join(fields)}")
        if isinstance(fields[field], int) and not value.isdigit():
            raise ValueError(f"{field}: expected an integer, but got {value!r}")
        fields[field] = type(fields[field])(value)
    if fields["search"] not in ("full", "down", "none"):
        raise ValueError(f"search: expected full, down or none, but got {fields['search']!r}")
    if fields["packet_rate"] == 0:
        raise ValueError("packet_rate: expected at least 1")
    if fields["ring_size"].bit_count() != 1:
        raise ValueError(f"ring_size: expected a power of two, but got {fields['ring_size']}")
    if fields["trials"] == 0:
        raise ValueError("trials: expected at least 1")
    return Case(**fields)
