"""The example deployment, with a network namespace for each machine.

The deployment's own namespace is the outside: the generator, and the router of both outside links.
The responders are beyond it, in a namespace of their own.
Another router connects the machines, each of which has an internal subnet of its own. Each role has
only the capabilities that its systemd unit gives it.
"""

import contextlib
import re
import shutil
from pathlib import Path

import yaml

from harness.cluster import FRONTEND_CAPACITY, Resource
from harness.deployment import Deployment
from harness.keepalived_site import EXAMPLE_DIRECTORY, KEEPALIVED_COMMAND, METRICS_ENDPOINT
from harness.namespace import NetworkNamespace
from harness.process import REPOSITORY_DIRECTORY, run_command, wait_until

PACKAGING_DIRECTORY = REPOSITORY_DIRECTORY / "packaging"
OUTSIDE_SUBNETS = {"wan0": "192.0.2", "vtep0": "198.51.100"}
GENERATOR_ADDRESS = "203.0.113.1"
OUTSIDE_NUMBER = 100
FIRST_OUTSIDE_HOST = 10
RESPONDER_SUBNETS = {"peer": "203.0.113", "tenant": "198.18.0"}
ROUTER_CONFIG = """
router id 192.0.2.254;
protocol device {}
protocol bfd { interface "*" { interval 100 ms; multiplier 5; }; }
protocol kernel { merge paths; ipv4 { export all; }; }
template bgp machine {
  local as 65000; bfd; passive; error wait time 1, 1; ipv4 { import all; export none; };
}
"""


def make_machine(number: int, *roles: str) -> Resource:
    return {"name": f"m{number}", "address": f"10.0.{number}.2", "roles": list(roles)}


def get_machine_number(process_name: str) -> int:
    return int(process_name.rpartition("-m")[2])


class RoutedDeployment(Deployment):
    api_endpoint = "10.0.1.2:7402"
    load_options = ["--address", GENERATOR_ADDRESS]

    def __init__(self, directory: Path, stack: contextlib.ExitStack, machine_count: int,
                 **inventory_fields: object) -> None:
        super().__init__(directory, stack)
        self.inventory_fields = yaml.safe_load(
            (PACKAGING_DIRECTORY / "examples/inventory.yaml").read_text()) | inventory_fields
        self.inventory_fields["frontend"]["capacity"] = FRONTEND_CAPACITY
        self.internal_router = self._create_namespace()
        self.internal_router.run_commands("sysctl -w net.ipv4.ip_forward=1")
        self._connect_internal_link(self.namespace, OUTSIDE_NUMBER)
        self.namespace.run_commands(
            "sysctl -w net.ipv4.fib_multipath_hash_policy=1 net.ipv4.conf.all.rp_filter=0 "
            "net.ipv4.conf.default.rp_filter=0 net.ipv4.conf.all.arp_announce=2",
            f"ip address add {GENERATOR_ADDRESS} dev lo")
        for index, (interface, subnet) in enumerate(OUTSIDE_SUBNETS.items()):
            self.namespace.run_commands(
                f"ip link add {interface} address 02:00:00:00:00:0{index} type bridge")
            self.namespace.configure_interface(interface, f"{subnet}.254")
        self.responders = self._create_responders()
        self.machines = {number: self._create_machine(number)
                         for number in range(1, machine_count + 1)}

    def _create_namespace(self) -> NetworkNamespace:
        return self.stack.enter_context(contextlib.closing(NetworkNamespace()))

    def _create_responders(self) -> NetworkNamespace:
        responders = self._create_namespace()
        responders.add_link("beyond0", "100.64.0.2", self.namespace, "100.64.0.1")
        responders.run_commands("ip route add default via 100.64.0.1")
        self.namespace.run_commands("sysctl -w net.ipv4.ip_forward=1")
        for subnet in RESPONDER_SUBNETS.values():
            responders.run_commands(f"ip address add {subnet}.10 dev lo",
                                    f"ip address add {subnet}.11 dev lo")
            self.namespace.run_commands(f"ip route add {subnet}.10/31 via 100.64.0.2")
        return responders

    def _connect_internal_link(self, machine: NetworkNamespace, number: int) -> None:
        interface = f"internal{number}"
        machine.add_link(interface, f"10.0.{number}.2", self.internal_router, f"10.0.{number}.1")
        for namespace in (machine, self.internal_router):
            namespace.run_commands(f"ip link set {interface} mtu {self.inventory_fields['mtu']}")
        machine.run_commands(f"ip route add 10.0.0.0/16 via 10.0.{number}.1")

    def _create_machine(self, number: int) -> NetworkNamespace:
        machine = self._create_namespace()
        self._connect_internal_link(machine, number)
        for interface, subnet in OUTSIDE_SUBNETS.items():
            machine.add_veth_pair(interface, self.namespace, f"{interface}-{number}")
            machine.configure_interface(interface, f"{subnet}.{FIRST_OUTSIDE_HOST + number}")
            self.namespace.run_commands(f"ip link set {interface}-{number} master {interface} up")
        machine.run_commands("ip route add default via 192.0.2.254",
                             f"ip route add {RESPONDER_SUBNETS['tenant']}.0/24 via 198.51.100.254")
        machine.run_commands(f"sysctl --load {PACKAGING_DIRECTORY}/examples/sysctl.conf")
        return machine

    def read_unit_values(self, name: str, directive: str) -> list[str]:
        """Return every value of directive in the systemd unit of a process and in its drop-in."""
        role, machine = name.split("-")
        unit = f"systemd/ipsecgw-{role}.service"
        paths = [PACKAGING_DIRECTORY / unit,
                 *self.directory.glob(f"out/machines/{machine}/{unit}.d/*")]
        return re.findall(f"(?m)^{directive}=(.*)$", "".join(path.read_text() for path in paths))

    def get_command_prefix(self, name: str) -> list[str]:
        if name in ("load", "router"):
            return self.namespace.command_prefix
        prefix = self.machines[get_machine_number(name)].command_prefix
        if name.startswith(("bird", "keepalived")):
            return prefix

        def list_capabilities(directive: str) -> str:
            names = " ".join(self.read_unit_values(name, directive)).lower().split()
            return ",".join(["-all", *names]).replace("cap_", "+")

        ambient = list_capabilities("AmbientCapabilities")
        return [*prefix, "setpriv", "--securebits=+noroot", "--no-new-privs",
                f"--bounding-set={list_capabilities('CapabilityBoundingSet')}",
                f"--inh-caps={ambient}", f"--ambient-caps={ambient}"]

    def start_role(self, name: str) -> None:
        self.machines[get_machine_number(name)].run_commands(
            *(command.lstrip("+") for command in self.read_unit_values(name, "ExecStartPre")))
        super().start_role(name)

    def start_routing(self) -> None:
        if self.inventory_fields["frontend_groups"][0]["addressing"] == "bgp":
            self._start_bgp()
        else:
            self._start_keepalived()

    def _start_keepalived(self) -> None:
        for number in map(get_machine_number, self.list_names("frontend")):
            directory = self.directory / f"keepalived-m{number}"
            config_path = shutil.copytree(EXAMPLE_DIRECTORY, directory) / "keepalived.conf"
            config_path.write_text(
                config_path.read_text().replace(METRICS_ENDPOINT, f"10.0.{number}.2:7410"))
            self.start_process(directory.name, *KEEPALIVED_COMMAND[:-1], directory)
        wait_until(lambda: self.run_command("ping", "-c1", "-W1", "192.0.2.1").returncode == 0,
                   "a machine holds the gateway address")

    def _start_bgp(self) -> None:
        """Start BIRD on the router, and BIRD with its health check on each front-end machine."""
        numbers = set(map(get_machine_number, self.list_names("frontend")))
        (self.directory / "router.conf").write_text(ROUTER_CONFIG + "".join(
            f"protocol bgp from machine {{ neighbor {subnet}.{FIRST_OUTSIDE_HOST + number} "
            "as 65001; }\n" for subnet in OUTSIDE_SUBNETS.values() for number in numbers))
        self._start_bird("router", self.directory / "router.conf", "wait")
        for number in numbers:
            environment = " ".join(self.read_unit_values(f"announce-m{number}", "Environment"))
            self._start_bird(
                f"bird-m{number}", self.directory / f"out/machines/m{number}/bird.conf",
                f"export {environment}; PATH={EXAMPLE_DIRECTORY}:$PATH "
                f"{PACKAGING_DIRECTORY}/announce-addresses.sh $METRICS_ENDPOINTS")
        self.wait_for_next_hops(numbers)

    def _start_bird(self, name: str, config_path: Path, script: str) -> None:
        self.start_process(
            name, "unshare", "--mount", "--pid", "--kill-child", "sh", "-c",
            f"mount -t tmpfs tmpfs /run && mkdir /run/bird && (bird -dc {config_path} & {script})")

    def wait_for_next_hops(self, numbers: set[int], *interfaces: str) -> None:
        """Wait until the router sends the traffic of interfaces, or of both, to these machines."""
        def list_next_hops(interface: str) -> set[int]:
            routes = self.run_command("ip", "route", "show", f"{OUTSIDE_SUBNETS[interface]}.1/32")
            hosts = re.findall(r"via [\d.]+\.(\d+)", routes.stdout)
            return {int(host) - FIRST_OUTSIDE_HOST for host in hosts}

        wait_until(lambda: all(list_next_hops(interface) == numbers
                               for interface in interfaces or OUTSIDE_SUBNETS),
                   f"the next hops are the machines {numbers}")

    def wait_until_routable(self, name: str) -> None:
        if self.inventory_fields["frontend_groups"][0]["addressing"] == "bgp":
            self.wait_for_next_hops(set(map(get_machine_number, self.list_names("frontend"))))
            return
        log_name = name.replace("frontend", "keepalived")
        wait_until(lambda: re.findall(r"(\w+) STATE", self.read_log(log_name))[-1:] != ["FAULT"],
                   f"{log_name} leaves the state FAULT")

    def sum_metric(self, name: str, metric: str) -> float:
        endpoint = yaml.safe_load(self.get_config_path(name).read_text())["metrics_endpoint"]
        text = run_command([*self.machines[get_machine_number(name)].command_prefix, "curl",
                            "--silent", "--noproxy", "*", f"http://{endpoint}/metrics"]).stdout
        return sum(map(float, re.findall(rf"(?m)^{metric}\b.* (\S+)$", text)))
