"""A deployment of this gateway with `data_path: dpdk`, and a network namespace for each machine.

One front end steers to one node that has every tunnel, and three further nodes are its witnesses.
Each has a memif link to the peers, one to the tenants and one to the switch. Control RPC takes a
veth pair to the namespace of the three controllers and store members.
"""

import collections
import contextlib
import re
import time
from pathlib import Path

import yaml

from bench.affinity import make_affinity_prefix
from bench.bypass.testbed import BypassGateway, BypassTestbed, raise_priority
from bench.generator import GeneratorProcess
from bench.ipsecgw import SETTLING_SECONDS
from bench.testbed import (GATEWAY_ADDRESS, GATEWAY_MAC, PEER_RANGE, ROUTER_ADDRESS, ROUTER_MAC,
                           VTEP_RANGE, VXLAN_ADDRESS)
from harness.cluster import Resource
from harness.deployment import Deployment
from harness.namespace import NetworkNamespace

INTERNAL_MTU = 1600
CONTROL_ADDRESSES = [f"10.0.1.{number}" for number in (1, 2, 3)]
API_PORT = 7402
FRONTEND, OWNER = "frontend-m1", "node-m2"
WITNESSES = ["node-m3", "node-m4", "node-m5"]
MEMBER_NUMBERS = {name: number for number, name in enumerate([FRONTEND, OWNER, *WITNESSES], 1)}
# The interface of each network, and the remote addresses that are routed through it.
OUTSIDE_LINKS = {"peer": ("wan0", PEER_RANGE), "tenant": ("lan0", VTEP_RANGE)}


def get_internal_address(number: int) -> str:
    return f"10.0.2.{number}"


def get_internal_mac(number: int) -> str:
    return f"02:00:00:00:02:{number:02x}"


class MemifDeployment(Deployment):
    api_endpoint = f"{CONTROL_ADDRESSES[0]}:{API_PORT}"

    def __init__(self, testbed: BypassTestbed) -> None:
        super().__init__(testbed.directory, testbed.resources)
        self.testbed = testbed
        self.executable = Path(testbed.case.executable)
        self.namespace.run_commands(*(f"ip address add {address} dev lo"
                                      for address in CONTROL_ADDRESSES))
        self.namespaces = {name: self._create_namespace(number)
                           for name, number in MEMBER_NUMBERS.items()}
        self.namespaces[FRONTEND].run_commands(f"ip address add {GATEWAY_ADDRESS} dev wan0",
                                               f"ip address add {VXLAN_ADDRESS} dev lan0")
        # Load-based placement would move tunnels off the saturated worker.
        self.inventory_fields = {
            "frontend_groups": [{"name": "default", "gateway_address": GATEWAY_ADDRESS,
                                 "vxlan_address": VXLAN_ADDRESS, "peer_responders": "none",
                                 "tenant_responders": "none"}],
            "data_path": "dpdk", "mtu": INTERNAL_MTU, "workers": 1, "placement": "commitments",
            **dict(option.removeprefix("--").replace("-", "_").split("=", 1)
                   for option in testbed.case.options)}
        cores = [testbed.frontend_core, testbed.worker_core, *testbed.witness_cores]
        result = self.generate_files(
            [*({"name": f"c{number}", "address": address, "roles": ["store", "controller"]}
               for number, address in enumerate(CONTROL_ADDRESSES, 1)),
             *(self._make_machine(name, core) for name, core in zip(MEMBER_NUMBERS, cores))])
        assert result.returncode == 0, result.stderr

    def _create_namespace(self, number: int) -> NetworkNamespace:
        namespace = self.stack.enter_context(contextlib.closing(NetworkNamespace()))
        address = get_internal_address(number)
        namespace.add_veth_pair("control", self.namespace, f"control{number}", queue_count=1)
        self.namespace.run_commands(f"ip link set control{number} up",
                                    f"ip route add {address} dev control{number}")
        namespace.run_commands(
            "sysctl -w net.ipv6.conf.default.disable_ipv6=1", "ip tuntap add int0 mode tap",
            f"ip link set int0 address {get_internal_mac(number)} mtu {INTERNAL_MTU} up",
            f"ip address add {address}/24 dev int0",
            *(f"ip neighbor add {get_internal_address(other)} lladdr {get_internal_mac(other)} "
              "dev int0" for other in MEMBER_NUMBERS.values() if other != number),
            "ip link set control up", f"ip route add 10.0.1.0/24 dev control src {address}")
        for interface, remote_range in OUTSIDE_LINKS.values():
            namespace.run_commands(
                f"ip tuntap add {interface} mode tap",
                f"ip link set {interface} address {GATEWAY_MAC} up",
                f"ip neighbor add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev {interface}",
                f"ip route add {remote_range} via {ROUTER_ADDRESS} dev {interface} onlink")
        return namespace

    def _make_machine(self, name: str, core: int) -> Resource:
        role, machine_name = name.split("-")
        number = MEMBER_NUMBERS[name]
        devices = {"int0": self.testbed.add_link("internal", mac_address=get_internal_mac(number)),
                   **{interface: self.testbed.add_link(network)
                      for network, (interface, _) in OUTSIDE_LINKS.items()}}
        ports = [{"interface": interface, "device": device}
                 for interface, device in devices.items()]
        pinning: Resource = {"worker_cores": [core]} if role == "node" else {"forwarder_core": core}
        return {"name": machine_name, "address": get_internal_address(number), "roles": [role],
                role: {"peer_interfaces": "wan0", "tenant_interfaces": "lan0",
                       "dpdk": {"ring_size": self.testbed.case.ring_size, "ports": ports},
                       **pinning}}

    def get_command_prefix(self, name: str) -> list[str]:
        return [*self.namespaces.get(name, self.namespace).command_prefix,
                *make_affinity_prefix(self.testbed.other_cores)]

    def start_routing(self) -> None:
        for process in self.processes.values():
            raise_priority(process.pid)

    def is_complete(self) -> bool:
        for name, process in self.processes.items():
            assert process.poll() is None, f"{name} has exited: {self.read_log(name)[-2000:]}"
        return super().is_complete()

    def read_metrics(self, name: str) -> str:
        endpoint = yaml.safe_load(self.get_config_path(name).read_text())["metrics_endpoint"]
        return self.run_command("curl", "--silent", "--noproxy", "*",
                                f"http://{endpoint}/metrics").stdout


class BypassIpsecgw(BypassGateway):
    kind = "ipsecgw"
    huge_page_mebibytes = 384 * len(MEMBER_NUMBERS)

    def __init__(self, testbed: BypassTestbed) -> None:
        super().__init__(testbed)
        self.deployment = MemifDeployment(testbed)
        client_directory = testbed.directory / "out/client"
        self.generator_prefix = self.deployment.namespace.command_prefix
        self.generator_options = {
            "api_endpoints": [f"{address}:{API_PORT}" for address in CONTROL_ADDRESSES],
            "api_token": (client_directory / "api-token").read_text().strip(),
            "api_ca_file": str(client_directory / "api-ca.pem")}
        self.group_fields = {"node": OWNER}

    def start_processes(self, generator: GeneratorProcess) -> None:
        self.deployment.start_roles()
        settled_time = time.monotonic() + SETTLING_SECONDS
        roles = {OWNER: "worker", **dict.fromkeys(WITNESSES, "witnesses")}
        self.process_roles = {process.pid: roles.get(name, name.split("-")[0])
                              for name, process in self.deployment.processes.items()}
        generator.write_line("started")
        generator.read_line()
        time.sleep(max(0, settled_time - time.monotonic()))

    def count_drops(self) -> dict[str, int]:
        counts: dict[str, int] = collections.Counter()
        for name in MEMBER_NUMBERS:
            for reason, count in re.findall(r'(?m)^ipsecgw_dropped_packets_total\{reason="(\w+)".* '
                                            r"(\d+)$", self.deployment.read_metrics(name)):
                counts[f"{name}.{reason}"] += int(count)
        return counts
