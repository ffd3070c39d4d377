"""Tenants' networks, and routers that speak BGP with the gateway from behind strongSwan.

Every router has all the hosts of SITE_PREFIX, as the routers of one data centre do. So a probe
shows which tunnel carries a prefix.
"""

import contextlib
import ipaddress
import json
import re
import tempfile
from pathlib import Path

from harness.bgp_daemons import (DEVICE_INSIDE_ADDRESS, DEVICE_INSIDE_IPV6_ADDRESS,
                                 GATEWAY_INSIDE_ADDRESS, GATEWAY_INSIDE_IPV6_ADDRESS, BgpDaemon,
                                 run_bgp_daemon)
from harness.cluster import CLOUD_HOST, CLOUD_PREFIX, ROUTER_MAC, Resource, make_network_options
from harness.namespace_site import VXLAN_ADDRESS, NamespaceSite
from harness.office import probe_path
from harness.process import run_command, wait_until
from harness.strongswan import run_strongswan

SITE_PREFIX = "10.50.0.0/16"
DEVICE_AS = 4_200_000_010
# The main table, which the BGP daemon fills, precedes strongSwan's default route into the tunnel.
ROUTE_BASED_SETTINGS = "routing_table_prio = 40000\ninterfaces_ignore = lan0,lan1,ipsec0"


def get_site_prefix(number: int) -> str:
    return f"10.50.{number}.0/24"


def get_prefix_host(prefix: str) -> str:
    return str(ipaddress.ip_network(prefix)[9])


class BgpNetwork:
    """Creates the network TENANT/NAME with CLOUD_PREFIX. The tenant must exist."""

    def __init__(self, site: NamespaceSite, tenant: str, name: str = "dc") -> None:
        self.site = site
        self.cluster = site.cluster
        self.tenant, self.name, self.path = tenant, name, f"{tenant}/{name}"
        self.vtep, vni = f"198.18.{site.link_count}.2", 1000 + site.link_count
        self.cloud = site.add_namespace()
        self.cluster.run_json(f"network create {self.path}",
                              **make_network_options(vni=vni, vtep=self.vtep))
        self.prefixes = {CLOUD_PREFIX}
        self.cloud.run_commands(f"ip link add vxlan0 address {ROUTER_MAC} type vxlan id {vni} "
                                f"local {self.vtep} remote {VXLAN_ADDRESS} dstport 4789")
        self.cloud.configure_interface("vxlan0", CLOUD_HOST)
        self.cloud.run_commands(f"ip route add {SITE_PREFIX} via 169.254.0.1 dev vxlan0 onlink")

    def toggle_route(self, prefix: str) -> None:
        """Add a route to the network's VTEP, or remove it if it exists."""
        if prefix in self.prefixes:
            self.cluster.run_json(f"network remove-route {self.path}", prefix=prefix)
        else:
            self.cluster.run_json(f"network add-route {self.path}", prefix=prefix, vtep=self.vtep,
                                  router_mac=ROUTER_MAC)
        self.prefixes ^= {prefix}


class BgpRouter:
    """Creates and connects the tunnel TENANT/NAME. resources deletes it and stops the router."""

    def __init__(self, network: BgpNetwork, resources: contextlib.ExitStack, name: str,
                 as_number: int = DEVICE_AS, **tunnel_options: object) -> None:
        self.network = network
        self.as_number = as_number
        self.tunnel = f"{network.tenant}/{name}"
        self.namespace = network.site.add_namespace()
        self.directory = Path(tempfile.mkdtemp(prefix=name, dir=network.site.directory))
        self.announced: dict[str, str] = {}  # The interface of each prefix.
        self._cluster = network.cluster
        tunnel_options.setdefault("bgp_peer_as", as_number)
        self._cluster.run_json(
            f"tunnel create {self.tunnel} --inside-address {GATEWAY_INSIDE_ADDRESS}/30 "
            f"--inside-address {GATEWAY_INSIDE_IPV6_ADDRESS}/126", network=network.name,
            peer_id=f"{name}.{network.tenant}.example", committed_rate="5mbit",
            **tunnel_options)
        resources.callback(self._cluster.run_json, f"tunnel delete {self.tunnel}")
        config = self._cluster.run_text(f"tunnel device-config {self.tunnel}", device="strongswan")
        self.strongswan = resources.enter_context(
            run_strongswan(self.namespace, config, self.directory, ROUTE_BASED_SETTINGS))
        self.namespace.add_veth_pair("lan0", self.namespace, "lan1")
        self.namespace.run_commands(
            "ip link set lan0 up", "ip link set lan1 up",
            f"ip route add local {SITE_PREFIX} dev lo",
            f"ip address add {DEVICE_INSIDE_ADDRESS}/30 dev ipsec0",
            f"ip address add {DEVICE_INSIDE_IPV6_ADDRESS}/126 dev ipsec0 nodad")
        wait_until(lambda: self.strongswan.list_sa_ids("INSTALLED"), f"{self.tunnel} is up")
        self._daemon_resources = resources.enter_context(contextlib.ExitStack())

    def start_daemon(self, daemon: BgpDaemon, config: str | None = None) -> None:
        self.daemon = daemon
        self.process = self._daemon_resources.enter_context(run_bgp_daemon(
            daemon, self.namespace, config or daemon.make_config(self.as_number), self.directory))

    def kill_daemon(self) -> None:
        self._daemon_resources.close()

    def announce_prefix(self, prefix: str, has_long_path: bool = False) -> None:
        self.announced[prefix] = "lan1" if has_long_path else "lan0"
        self._run_command(f"ip route replace {prefix} dev {self.announced[prefix]}")

    def withdraw_prefix(self, prefix: str) -> None:
        self._run_command(f"ip route delete {prefix} dev {self.announced.pop(prefix)}")

    def show_routes(self) -> Resource:
        return self._cluster.run_json(f"tunnel routes {self.tunnel}")

    def get_learned_routes(self) -> dict[str, int]:
        """Return the length of the AS path of each prefix that the gateway has learned."""
        return {route["prefix"]: len(route["as_path"]) for route in self.show_routes()["learned"]}

    def list_installed_prefixes(self) -> set[str]:
        """Return the prefixes that the daemon has learned and put into the kernel."""
        return {route["dst"] for family in ("-4", "-6") for route in json.loads(self._run_command(
            f"ip {family} -json route show type unicast protocol {self.daemon.route_protocol}"))}

    def wait_for_equal_routes(self, other_prefixes: frozenset[str] = frozenset()) -> None:
        """other_prefixes are those that the router must learn besides the network's."""
        expected_routes = {prefix: 1 if interface == "lan0" else 3
                           for prefix, interface in self.announced.items()}
        expected_prefixes = self.network.prefixes | other_prefixes
        wait_until(lambda: self.get_learned_routes() == expected_routes,
                   f"the gateway has learned {expected_routes} from {self.tunnel}")
        wait_until(lambda: self.list_installed_prefixes() == expected_prefixes,
                   f"the router of {self.tunnel} has learned {expected_prefixes}")

    def list_connections(self) -> list[str]:
        """Return the local port of each BGP connection. A reset changes it."""
        return re.findall(rf"{DEVICE_INSIDE_ADDRESS}\S*:(\d+)",
                          self._run_command("ss -Htn state established dport = :179"))

    def wait_for_event(self, kind: str) -> Resource:
        def find_event() -> Resource | None:
            events = self._cluster.run_json(f"tunnel events {self.tunnel}")["events"]
            return next((event for event in events if event["kind"] == kind), None)

        return wait_until(find_event, f"{self.tunnel} has the event {kind}")

    def probe_outbound_path(self, prefix: str, port: int = 0) -> bool:
        """Return whether a datagram from the network to prefix arrives at this router."""
        return probe_path(self.network.cloud, CLOUD_HOST, self.namespace, get_prefix_host(prefix),
                          port)

    def probe_inbound_path(self, prefix: str) -> bool:
        return probe_path(self.namespace, get_prefix_host(prefix), self.network.cloud, CLOUD_HOST)

    def wait_for_paths(self, prefix: str) -> None:
        wait_until(lambda: self.probe_outbound_path(prefix) and self.probe_inbound_path(prefix),
                   f"{self.tunnel} carries {prefix} in both directions")

    def _run_command(self, command: str) -> str:
        return run_command(self.namespace.command_prefix + command.split()).stdout
