"""A NamespaceSite whose front ends run on two machines of their own, each with keepalived.

The gateway namespace keeps the other roles, and bridges both machines to the office, to the cloud
and to itself. Its own addresses on the outside bridges are the responders.
"""

import contextlib
import signal

import yaml

from harness.cluster import IPSECGW
from harness.echo_responder import ECHO_PORT, serve_udp_echo
from harness.namespace import NetworkNamespace
from harness.namespace_site import GATEWAY_ADDRESS, VXLAN_ADDRESS, NamespaceSite
from harness.process import REPOSITORY_DIRECTORY, run_command, run_in_background, wait_until

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "deploy/keepalived"
METRICS_ENDPOINT = "127.0.0.1:9100"
SUBNETS = {"wan0": "192.0.2", "vtep0": "198.51.100", "internal0": "10.0.0"}
CORE_ADDRESS = "10.0.0.1"
RESPONDERS = {"wan0": "192.0.2.254", "vtep0": "198.51.100.254"}

# In a PID namespace, keepalived's children exit with it.
KEEPALIVED_COMMAND = ["unshare", "--mount", "--pid", "--kill-child", "sh", "-ec", """
mount -t tmpfs tmpfs /run
mount -t tmpfs -o mode=755 tmpfs /etc/keepalived
install -m 644 "$0/keepalived.conf" /etc/keepalived
install -m 755 "$0/check-frontend.sh" /etc/keepalived
exec /usr/sbin/keepalived --dont-fork --log-console --no-syslog --vrrp
""", str(EXAMPLE_DIRECTORY)]


def route_loopback_addresses(namespace: NetworkNamespace) -> None:
    """Let the addresses of a local cluster, which are in 127.0.0.0/8, cross a veth pair."""
    run_command([*namespace.command_prefix, "sh", "-c",
                 "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"])


class FrontendMachine:
    def __init__(self, site: NamespaceSite, host_number: int) -> None:
        self._site = site
        self.name = f"edge-{host_number}"
        self._address = f"{SUBNETS['internal0']}.{host_number}"
        self.namespace = site.resources.enter_context(contextlib.closing(NetworkNamespace()))
        for interface, subnet in SUBNETS.items():
            port = f"{interface}-{host_number}"
            self.namespace.add_veth_pair(interface, site.gateway, port)
            self.namespace.configure_interface(interface, f"{subnet}.{host_number}")
            self.namespace.disable_offloads(interface)
            site.gateway.run_commands(f"ip link set {port} master br-{interface} up")
        route_loopback_addresses(self.namespace)
        self.namespace.run_commands("ip address del 127.0.0.1/8 dev lo",
                                    "ip address add 127.0.0.1/32 dev lo",
                                    f"ip route add 127.0.0.0/8 via {CORE_ADDRESS}")
        site.resources.enter_context(
            run_in_background(self.namespace.command_prefix + KEEPALIVED_COMMAND,
                              site.directory / f"{self.name}-keepalived.log"))
        self.start_frontend()

    def start_frontend(self) -> None:
        cluster = self._site.cluster
        path = cluster.state_directory / "config" / f"{self.name}.yaml"
        config = cluster.make_extra_frontend_config()
        for side, interface in (("peer", "wan0"), ("tenant", "vtep0")):
            config |= {f"{side}_interfaces": interface,
                       f"{side}_responders": f"{RESPONDERS[interface]}:{ECHO_PORT}"}
        path.write_text(yaml.safe_dump(config | {
            "name": self.name, "failure_domain": self.name, "address": self._address,
            "metrics_endpoint": METRICS_ENDPOINT, "virtual_addresses": True}))
        self.frontend = self._site.resources.enter_context(run_in_background(
            [*self.namespace.command_prefix, IPSECGW, "serve", "frontend", "--config", path],
            self._site.directory / f"{self.name}.log"))

    def passes_check(self, check: str) -> bool:
        command = [EXAMPLE_DIRECTORY / "check-frontend.sh", METRICS_ENDPOINT, check]
        return run_command([*self.namespace.command_prefix, *command], check=False).returncode == 0

    def holds_addresses(self) -> bool:
        output = run_command([*self.namespace.command_prefix, "ip", "address"]).stdout
        return all(f"{address}/32" in output for address in (GATEWAY_ADDRESS, VXLAN_ADDRESS))

    def drop_internal_traffic(self, protocol: str) -> None:
        """Drop what the machine sends to nodes ("udp") or to controllers ("tcp")."""
        self.namespace.drop_outgoing_packets(f"oifname internal0 ip protocol {protocol}")


class KeepalivedSite(NamespaceSite):
    def wait_for_roles(self) -> tuple[FrontendMachine, FrontendMachine]:
        """Return the machine that holds the addresses, and the VRRP backup."""
        def find_roles() -> tuple[FrontendMachine, FrontendMachine] | None:
            by_state = {machine.holds_addresses(): machine for machine in self._machines}
            return (by_state[True], by_state[False]) if len(by_state) == 2 else None

        return wait_until(find_roles, "exactly one machine holds the addresses")

    def _start_gateway(self) -> None:
        super()._start_gateway()
        for name in ("frontend-1", "frontend-2"):
            self.cluster.signal_process(name, signal.SIGKILL)
        for interface in SUBNETS:
            self.gateway.run_commands(f"ip link add br-{interface} up type bridge")
        for interface in ("wan0", "vtep0"):
            self.gateway.run_commands(f"ip address flush dev {interface}",
                                      f"ip link set {interface} master br-{interface}")
        # A bridge would otherwise change its MAC address as ports are added.
        self.gateway.run_commands("ip link set br-internal0 address 02:00:00:00:01:01")
        self.gateway.configure_interface("br-internal0", CORE_ADDRESS)
        route_loopback_addresses(self.gateway)
        for index, (interface, address) in enumerate(RESPONDERS.items()):
            self.gateway.run_commands(f"ip link set br-{interface} address 02:00:00:00:02:0{index}")
            self.gateway.configure_interface(f"br-{interface}", address)
            self.resources.enter_context(serve_udp_echo(self.gateway, address))
        if self.data_path == "direct":
            self._connect_node_machines()
        self._machines = [FrontendMachine(self, host_number) for host_number in (11, 12)]
        wait_until(lambda: all(machine.passes_check("all_nodes") for machine in self._machines),
                   "both front ends reach every node")
        self.wait_for_roles()

    def _connect_node_machines(self) -> None:
        """Make the gateway namespace their router to the front ends, the office and the cloud."""
        self.gateway.run_commands("sysctl net.ipv4.conf.br-internal0.forwarding=1")
        router = self.cluster.read_role_config("node")["controllers"][0].partition(":")[0]
        self.cluster.run_on_node_machines(
            f"ip route add {SUBNETS['internal0']}.0/24 via {router} dev internal0 onlink")
