"""A network namespace in which two veth pairs stand for a gateway's network cards.

    generator === wan === GATEWAY_ADDRESS   gateway   VXLAN_ADDRESS === lan === generator

veth normally runs the receiver's work on the sender's core. Here both ends receive in NAPI threads
on their own side's cores, so that the generator and the gateway each pay for their own work.
"""

import contextlib
import itertools
import os
from pathlib import Path

from bench.affinity import find_kernel_threads
from bench.cases import Case
from harness.namespace import NetworkNamespace
from harness.process import run_command

GATEWAY_ADDRESS, VXLAN_ADDRESS = "192.0.2.1", "198.51.100.1"
GATEWAY_MAC = "02:00:00:00:01:01"
# No interface has this address, so the IP stack ignores the frames that the generator reads.
ROUTER_MAC = "02:00:00:00:01:02"
# As in tools/bench/address_plan.cc.
PEER_RANGE, VTEP_RANGE = "240.0.0.0/9", "240.128.0.0/9"
PEER_PREFIX_RANGE, NETWORK_PREFIX_RANGE = "10.0.0.0/9", "10.128.0.0/9"

# veth's own ring has 256 entries. A queue in front of it stands for the rest of a card's ring.
QUEUE_LENGTH = 8192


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
        self.namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
        self.gateway_prefix = self.namespace.command_prefix
        # NAPI threads are named after their interfaces, so these are unique on the machine.
        self.wan, self.lan, self.generator_wan, self.generator_lan = (
            f"{name}{os.getpid()}" for name in ("wan", "lan", "genwan", "genlan"))
        self._add_link(self.wan, self.generator_wan, GATEWAY_ADDRESS, [PEER_RANGE])
        self._add_link(self.lan, self.generator_lan, VXLAN_ADDRESS,
                       [VTEP_RANGE, NETWORK_PREFIX_RANGE])

    def _add_link(self, interface: str, generator_interface: str, address: str,
                  remote_prefixes: list[str]) -> None:
        options = (f"numtxqueues {self.case.queues} numrxqueues {self.case.queues} "
                   f"txqueuelen {QUEUE_LENGTH}")
        self.namespace.run_commands(f"ip link add {interface} address {GATEWAY_MAC} {options} "
                                    f"type veth peer name {generator_interface} {options}")
        for end in (interface, generator_interface):
            # veth uses NAPI only if the receiver has GRO and the sender has no TSO.
            self.namespace.run_commands(
                f"ethtool -K {end} gro on tso off "
                f"tx-udp-segmentation {'on' if self.case.gso else 'off'}",
                f"ip link set {end} addrgenmode none", f"ip link set {end} up",
                f"tc qdisc replace dev {end} root {'mq' if self.case.queues > 1 else 'pfifo_fast'}")
        router_address = address.removesuffix("1") + "2"
        self.namespace.run_commands(
            f"ip address add {address}/24 dev {interface}",
            f"ip neighbor add {router_address} lladdr {ROUTER_MAC} dev {interface}",
            *(f"ip route add {prefix} via {router_address}" for prefix in remote_prefixes))

    def start_napi_threads(self, interface: str, coalescing_us: int,
                           empty_poll_count: int = 2) -> list[int]:
        """Return their PIDs in the order of the queues. Attaching an XDP program may end them.

        A thread polls every coalescing_us until empty_poll_count polls in a row find no packet.
        """
        settings = {"threaded": 1, "gro_flush_timeout": 1000 * coalescing_us,
                    "napi_defer_hard_irqs": empty_poll_count if coalescing_us else 0}
        script = "mount -t sysfs sysfs /sys" + "".join(
            f"; echo {value} > /sys/class/net/{interface}/{name}"
            for name, value in settings.items())
        run_command([*self.namespace.command_prefix, "unshare", "--mount", "sh", "-ec", script])
        names = find_kernel_threads(f"napi/{interface}-")
        assert len(names) == self.case.queues, f"{interface} has the NAPI threads {names}"
        return sorted(names, key=lambda pid: int(names[pid].rpartition("-")[2]))
