"""Two network namespaces, between which veth pairs stand for a gateway's network cards.

    generator === wan === GATEWAY_ADDRESS  front ends  VXLAN_ADDRESS === lan === generator
                                               |
                    generator === a link of each node machine, on the direct path

veth normally runs the receiver's work on the sender's core. Here both ends receive in NAPI threads
on their own side's cores, so that the generator and the gateway each pay for their own work.
"""

import contextlib
import itertools
import json
import os
import socket
from dataclasses import dataclass
from pathlib import Path

from bench.affinity import find_kernel_threads
from bench.cases import Case
from harness.namespace import NetworkNamespace
from harness.process import run_command

GATEWAY_ADDRESS, VXLAN_ADDRESS = "192.0.2.1", "198.51.100.1"
GATEWAY_MAC = "02:69:67:00:00:02"  # As a local cluster gives it to the links of its machines.
ROUTER_ADDRESS, ROUTER_MAC = "203.0.113.1", "02:00:00:00:01:02"
# As in tools/bench/address_plan.cc.
PEER_RANGE, VTEP_RANGE = "240.0.0.0/9", "240.128.0.0/9"
PEER_PREFIX_RANGE, NETWORK_PREFIX_RANGE = "10.0.0.0/9", "10.128.0.0/9"

# veth's own ring has 256 entries. A queue in front of it stands for the rest of a card's ring.
QUEUE_LENGTH = 8192


@dataclass(frozen=True)
class Interface:
    namespace_path: str
    name: str

    def run_command(self, command: str) -> str:
        """Return the output of a shell command in the interface's namespace."""
        return run_command(["nsenter", f"--net={self.namespace_path}", "sh", "-ec", command]).stdout

    def start_napi_threads(self, coalescing_us: int, empty_poll_count: int = 2) -> list[int]:
        """Return their PIDs in the order of the queues. Attaching an XDP program may end them.

        A thread polls every coalescing_us until empty_poll_count polls in a row find no packet.
        """
        settings = {"threaded": 1, "gro_flush_timeout": 1000 * coalescing_us,
                    "napi_defer_hard_irqs": empty_poll_count if coalescing_us else 0}
        script = "mount -t sysfs sysfs /sys" + "".join(
            f"; echo {value} > /sys/class/net/{self.name}/{name}"
            for name, value in settings.items())
        # Interfaces of other namespaces may have the same name.
        earlier_names = find_kernel_threads(f"napi/{self.name}-")
        self.run_command(f"unshare --mount sh -ec '{script}'")
        names = find_kernel_threads(f"napi/{self.name}-")
        pids = names.keys() - earlier_names.keys()
        assert pids, f"{self} has no NAPI thread"
        return sorted(pids, key=lambda pid: int(names[pid].rpartition("-")[2]))


@dataclass(frozen=True)
class Link:
    gateway_end: Interface
    generator_end: Interface


class Testbed:
    def __init__(self, case: Case, directory: Path, resources: contextlib.ExitStack) -> None:
        self.case = case
        self.directory = directory
        self.resources = resources
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 2:
            raise ValueError("the generator and the gateway need a core each")
        core_counts = case.count_cores()
        split_index = max(len(cores) // 2, len(cores) - sum(core_counts.values()))
        self.generator_cores, self.gateway_cores = cores[:split_index], cores[split_index:]
        # On a small machine the kinds overlap.
        next_cores = itertools.cycle(self.gateway_cores)
        self.cores_by_kind = {kind: list(itertools.islice(next_cores, count))
                              for kind, count in core_counts.items()}
        self.namespace, self.generator_namespace = (
            resources.enter_context(contextlib.closing(NetworkNamespace())) for _ in range(2))
        self.gateway_prefix = self.namespace.command_prefix
        # A card leaves 64 bytes free before each frame. So does veth, in a bridge with a device
        # that needs them. The bridge stays down, and so discards what the generator has read.
        self.generator_namespace.run_commands(
            "ip link add sink type bridge",
            "ip link add headroom master sink type vxlan id 1 dstport 4789")
        self.links: list[Link] = []
        self.wan = self._create_link("wan", [PEER_RANGE])
        self.lan = self._create_link("lan", [VTEP_RANGE, NETWORK_PREFIX_RANGE])
        if not case.one_hop:
            self.namespace.run_commands(f"ip address add {GATEWAY_ADDRESS}/24 dev wan",
                                        f"ip address add {VXLAN_ADDRESS}/24 dev lan")

    def _create_link(self, name: str, remote_prefixes: list[str]) -> Link:
        queues = f"numtxqueues {self.case.queues} numrxqueues {self.case.queues}"
        self.namespace.run_commands(
            f"ip link add {name} address {GATEWAY_MAC} {queues} type veth peer name far {queues}")
        return self.connect_link(Interface(self.namespace.path, name), "far", remote_prefixes)

    def connect_link(self, gateway_end: Interface, peer_name: str,
                     remote_prefixes: list[str]) -> Link:
        """Give the generator the peer of gateway_end, which is peer_name in self.namespace."""
        generator_end = Interface(self.generator_namespace.path, f"gen{len(self.links)}")
        self.namespace.run_commands(f"ip link set {peer_name} netns {generator_end.namespace_path} "
                                    f"name {generator_end.name}")
        generator_end.run_command(f"ip link set {generator_end.name} master sink")
        for end in (gateway_end, generator_end):
            # veth uses NAPI only if the receiver has GRO and the sender has no TSO.
            end.run_command(
                f"ethtool -K {end.name} gro on tso off "
                f"tx-udp-segmentation {'on' if self.case.gso else 'off'}; "
                f"ip link set {end.name} txqueuelen {QUEUE_LENGTH} addrgenmode none; "
                f"ip link set {end.name} up")
            [details] = json.loads(end.run_command(f"ip -json -details link show {end.name}"))
            end.run_command(f"tc qdisc replace dev {end.name} root "
                            + ("mq" if details["num_tx_queues"] > 1 else "pfifo_fast"))
        next_hop = f"{ROUTER_ADDRESS} dev {gateway_end.name}"
        gateway_end.run_command(f"ip neighbor add {next_hop} lladdr {ROUTER_MAC}" + "".join(
            f"; ip route add {prefix} via {next_hop} onlink" for prefix in remote_prefixes))
        self.links.append(Link(gateway_end, generator_end))
        return self.links[-1]

    def get_generator_index(self, link: Link) -> int:
        """Return the interface index of link.generator_end."""
        return self.generator_namespace.call_function(
            lambda: socket.if_nametoindex(link.generator_end.name))
