"""What is measured: each case is a gateway, its settings and its traffic."""

import dataclasses
from dataclasses import dataclass, replace
from typing import Any

from harness.cluster import IPSECGW


@dataclass(frozen=True)
class Case:
    system: str = "ipsecgw"  # Or dpdk, dpdk_memory or strongswan.
    seconds: int = 5  # Of the measurement window.

    shape: str = "mixed"
    tunnels: int = 8000
    packet_rate: int = 1_000_000  # 0 selects the rate at which the system saturates.
    # A run that misses a condition of the efficiency figure is followed by one at a lower rate, up
    # to this many rates in all.
    rate_count: int = 1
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
    options: tuple[str, ...] = ()  # Further ones for `ipsecgw cluster up`.
    frontends: int = 4
    nodes: int = 4
    workers: int = 1
    worker_cores: int = 0  # How many the workers of all nodes share. 0 gives each its own.
    node: str = ""  # If not empty, every tunnel is on this node.
    tenants: int = 0  # 0 selects the default of a scenario.
    routes: int = 1  # Of each network.

    def count_cores(self) -> dict[str, int]:
        """Return the gateway's number of cores for each kind of thread."""
        is_cluster = self.system == "ipsecgw"
        return {"edge": self.frontends if is_cluster else 1,
                "napi": self.napi_cores,
                "worker": (self.worker_cores or self.nodes * self.workers) if is_cluster else 0,
                "other": 4 if self.system == "strongswan" else 1}

    def make_scenario(self, generator_thread_count: int) -> dict[str, Any]:
        traffic: dict[str, Any] = {"shape": self.shape, "packet_rate": self.packet_rate}
        if self.packet_size:
            traffic["sizes"] = [{"min": self.packet_size, "max": self.packet_size}]
        if self.inbound_percent != 50:
            traffic.update(inbound_share=f"{self.inbound_percent}%", one_way_share=0)
        group = {"name": "offices", "count": self.tunnels, "committed_rate": "4 kbit/s",
                 "traffic": traffic, **({"node": self.node} if self.node else {}),
                 **({"tenants": self.tenants} if self.tenants else {})}
        return {"duration": f"{self.seconds + 1}s", "measurement": {"from": "1s"},
                "generator_threads": generator_thread_count, "groups": [group]}


SOCKETS = Case(queues=4, napi_cores=4, packet_rate=400_000)
# It lowers the p99 delay by 0.17 ms, at no cost if the witnesses are loaded too.
SHORT_ROUNDS = "--ledger-interval=300us"
MIXED = Case(options=("--edge=xdp", SHORT_ROUNDS), frontends=3, queues=3, napi_cores=3,
             coalescing_us=150)
BULK = Case(shape="bulk", options=("--vxlan-gro=on", SHORT_ROUNDS), gso=1, frontends=3,
            napi_cores=1, coalescing_us=100)
# Without the large capacity, the rebalancer would spread the tunnels.
NODE = replace(MIXED, tunnels=2000, node="node-1", packet_rate=750_000, coalescing_us=100,
               options=("--edge=xdp", "--node-rate=100G", "--node-packet-rate=20M"))
# A competitor has the tunnels of one node.
DPDK = Case(system="dpdk", tunnels=2000, packet_rate=0, napi_cores=1, coalescing_us=200)

STANDARD_CASES = {
    "mixed": replace(MIXED, packet_rate=1_050_000, rate_count=4),
    "mixed_dpdk": DPDK,
    "mixed_strongswan": Case(system="strongswan", tunnels=2000, packet_rate=0),
    "bulk": replace(BULK, rate_count=4),
    "bulk_dpdk": replace(DPDK, shape="bulk", coalescing_us=400),
    "node": replace(NODE, rate_count=4),
    "mixed_dpdk_memory": replace(DPDK, system="dpdk_memory"),
}
CASES = {
    **STANDARD_CASES,
    "sockets": SOCKETS,
    "half_load": replace(MIXED, packet_rate=MIXED.packet_rate // 2),
    "night": replace(MIXED, packet_rate=MIXED.packet_rate // 5),
    "small_packets": replace(MIXED, packet_size=64),
    "inbound": replace(MIXED, inbound_percent=100),
    "outbound": replace(MIXED, inbound_percent=0),
    "many_routes": replace(MIXED, tunnels=160, tenants=1, routes=10_000, packet_rate=300_000),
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
    return Case(**fields)
